# K316: a start used a credentials file that 0.3.0 ignores

**Found by** an independent test of the first fix of [K277](k277-rotated-keys-reverted.md). With one key in the environment and another in the file,
a restart sent the file's session token, or failed with `NoSuchBucket`. No release had it.

**Cause.** That fix gave the file precedence over the environment, against the documented rule.

**Fix.** That of [K313](k313-ignored-credentials-file-used.md), which restores the rule.

**Tests.** `follows_the_credentials_file_unless_the_environment_has_another_key` and `leads/start_uses_ignored_credentials_file.py`.

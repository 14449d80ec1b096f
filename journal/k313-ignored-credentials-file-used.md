# K313, K314, K316: a host used a credentials file that 0.3.0 ignores

An independent test of the first fix of [K277](k277-rotated-keys-reverted.md) found them, with one key in the environment and another in the file.
An upgrade switched to the file's key, so a takeover failed or a flush stalled (K313). With an unusable file, every upgrade failed (K314). A restart
sent the file's session token, or failed with `NoSuchBucket` (K316). No release had them.

**Cause.** That fix inverted the documented precedence, and the assertion that tested it.

**Fix.** The rule and the assertion are restored. A successor inherits only its predecessor's decision to use the file.

**Tests.** `follows_the_credentials_file_unless_the_environment_has_another_key`, `leads/upgrade_switches_to_ignored_keys.py`,
`leads/upgrade_requires_ignored_credentials_file.py` and `leads/start_uses_ignored_credentials_file.py`.

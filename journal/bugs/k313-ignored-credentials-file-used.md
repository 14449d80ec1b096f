# K313: an upgrade switched to a credentials file that 0.3.0 ignores

An independent test of the first fix of [K277](k277-rotated-keys-reverted.md) found it, with one key in the environment and another in the file.
An upgrade switched to the file's key, so a takeover failed or a flush stalled. No release had it.
[K314](k314-upgrade-required-ignored-credentials-file.md) and [K316](k316-start-used-ignored-credentials-file.md) had the same cause.

**Cause.** That fix inverted the documented precedence, and the assertion that tested it.

**Fix.** The rule and the assertion are restored. A successor inherits only its predecessor's decision to use the file.

**Tests.** `follows_the_credentials_file_unless_the_environment_has_another_key` and `leads/upgrade_switches_to_ignored_keys.py`.

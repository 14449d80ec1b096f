# K277: an upgrade or a restart reverted rotated keys

Found by an independent test of the operator's tools: after a rotation and an upgrade, the guests stalled when the first key was revoked.

**Cause.** Each process ignored the credentials file if `AWS_ACCESS_KEY_ID` named another key. After a rotation it always does.

**Fix.** The file takes precedence. Passing the predecessor's decision on would have helped neither a restart nor an upgrade from 0.3.0.
A new process cannot tell a rotated file from one that the environment was meant to override, so the environment's keys stay as the
fallback. A successor does not use them: they may be older than its predecessor's, and about to be revoked.

**Cost.** A host that relied on the override now tries the file's keys first, and sends each rejected request twice.

**Tests.** `static_key_is_the_fallback_for_a_rejected_or_invalid_credentials_file` and `leads/upgrade_reverts_rotated_keys.py`, also with
`--restart` and `--released`.

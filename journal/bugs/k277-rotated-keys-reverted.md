# K277: an upgrade or a restart reverted rotated keys

Found by an independent test of the operator's tools: after a rotation and an upgrade, the guests stalled when the first key was revoked.

**Cause.** Each process ignored the credentials file if `AWS_ACCESS_KEY_ID` named another key. After a rotation it always does.

**Fix.** A predecessor that uses the file sends the id of the environment's key. A successor with the same id ignores that key.
The successor of 0.3.0 finds that id in `/proc` ([K324](k324-empty-credentials-file-during-upgrade.md)).

**Failed attempt.** Giving the file precedence broke the hosts that rely on the documented rule ([K313](k313-ignored-credentials-file-used.md)).

**Open.** A restart, and a successor of 0.3.0 that cannot inspect that process, see the same environment and file in two histories: the file was rotated, or the environment
has always overridden it. Trying the file's key after a rejection is not harmless in the second: it may be another tenant's, whose bucket of the
same name would then get this host's requests. `leads/restart_reverts_rotated_keys.py` shows it.
An independent test also saw the first key return after an `upgrade` back to 0.3.0, which cannot inherit the decision.

**Tests.** `successor_follows_the_credentials_file_only_if_it_has_superseded_the_same_static_key`, `leads/upgrade_reverts_rotated_keys.py`
and `leads/upgrade_of_release_reverts_rotated_keys.py`.

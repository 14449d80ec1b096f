# K324: a successor of 0.3.0 ignored a credentials file that was empty during the upgrade

An independent test of the fix of [K313](k313-ignored-credentials-file-used.md) found it. `AWS_ACCESS_KEY_ID` named the file's key, and the file was empty
during an upgrade from 0.3.0. The upgrade succeeded, the host ignored later rotations, and its warning wrongly said that the variable names another key.

**Cause.** `select_credential_source` in `crates/store/src/s3_options.rs` treated an unreadable file like one with another key, and 0.3.0 does not say
whether it uses the file ([K277](k277-rotated-keys-reverted.md)).

**Fix.** Release 0.3.0 has a thread named `credentials` only if it uses the file. The successor looks for it in `/proc`, and reads the
predecessor's `AWS_ACCESS_KEY_ID` there. It then acts as after a later release: an invalid file fails the upgrade before any disk moves, and a rotated
one stays in use. The predecessor is the sender of the reply, since the creator of the control socket may have exited.
The warning about an ignored file now names the file's error.

**Rejected.** Refusing every upgrade with an unusable file would bring back K314. Comparing the keys once the file is readable has the ambiguity of K277.

**Limit.** A successor that cannot read those entries, as in another PID namespace or under another user, selects its keys like a restart (K277).

**Tests.** `successor_uses_the_credentials_file_only_if_the_previous_release_does` and `leads/upgrade_with_empty_file_ignores_rotation.py`.

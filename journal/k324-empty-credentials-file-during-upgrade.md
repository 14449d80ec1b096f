# K324: a successor of 0.3.0 ignores a credentials file that is empty during the upgrade

Open. An independent test of the fix of [K313](k313-ignored-credentials-file-used.md) found it. `AWS_ACCESS_KEY_ID` named the file's key, and the file was empty
during an upgrade from 0.3.0. The upgrade succeeded, the host ignored later rotations, and its warning wrongly said that the variable names another key.

**Cause.** `select_credential_source` in `crates/store/src/s3_options.rs` treats an unreadable file like one with another key, and 0.3.0 does not say
whether it uses the file ([K277](k277-rotated-keys-reverted.md)).

**Lead.** Refusing the upgrade would bring back K314. The host could compare the keys once the file is readable, but after a rotation that has the ambiguity of K277.
The warning should name the file's error.

**Test.** `leads/upgrade_with_empty_file_ignores_rotation.py`.

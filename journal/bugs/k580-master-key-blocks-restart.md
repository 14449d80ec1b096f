# K580: the master key's source or the key store kept a crashed daemon from starting

**Found by** an independent test of reports and alerts. A failing `master-key-command`, or a lost key store that had moved, stalled
plaintext guests too.

**Cause.** A start treated both as wrong settings, also while guests waited.

**Fix.** While guests wait, no error of the key store fails a start, and the master keys get 2 s. A host without them repeats the command
until it succeeds. The binding records a move's destination, so its loss is told from a wrong URL.

**Cost.** A restart with waiting guests accepts a wrong master key or URL, and logs it. Tenants' guests then wait.

**Test.** `restart_with_waiting_guests_survives_a_failing_master_key_command`, and the end of
`move_of_the_key_store_loses_no_key_and_undoes_no_destruction`. The reproductions failed on 0.5.0; these tests were not run without the fix.

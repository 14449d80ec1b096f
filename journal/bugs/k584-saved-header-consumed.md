# K584: in a container, a start that could not resume its guests ended them

**Found by** an independent test of restarts, with a wrong `store` and with an outage of the key store.

**Cause.** Opening a journal replaced `ID.resume` by a file in `/dev/shm`, which ends with the container.

**Fix.** The header stays until its disk is served or refused. A failure to open or read a journal is no longer taken for its absence.

**Cost.** One `unlink` after each resumption.

**Test.** `saved_header_outlasts_a_start_that_cannot_resume_and_the_loss_of_its_shared_memory`. It fails without the fix.

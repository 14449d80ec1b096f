# K901: thousands of forced wakes at once dropped the completed writes of their healthy holder

**Found by** an independent check of the promises. Of 3,000 disks, 763 to 2,158 lacked an unflushed write, as on 0.5.0.

**Cause.** The sleeps that the wakes request delay the holder's API by seconds, and each wake gave the holder up after one probe of 0.3 s.

**Fix.** The wakes of one host share their evidence. A holder that has answered about any attachment within 5 s keeps that time, as it already did for the wake that it had answered.

**Rejected.** Counting every answer between hosts would add 5 s to most takeovers of a lost machine in a busy cluster. A limit on the holder's concurrent sleeps would let those that wait count as making no progress.

**Cost.** A forced wake takes up to 5 s longer if its holder falls silent just after it has answered another one.

**What remains.** A host's first request still has 0.3 s. With ten hosts that began 0.2 s apart, no write was lost (one run, load average 89; it also had the queue for excess operations).

**Test.** `holder_that_has_just_answered_another_forced_wake_has_more_time_for_its_answer`, seen to fail without the fix. The finder's script lost 0 of 3,000.

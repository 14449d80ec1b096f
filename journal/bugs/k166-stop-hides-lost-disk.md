# K166: a stop that lost a disk exited with 0

**Found by** a review of the exit status after a lost descriptor. That cause makes no difference: a disk that was lost before the signal is
reported then, to its guest, in the log and in `lost_exports_total`. The same held, wrongly, for one that was lost during the stop.

**Cause.** A suspension waits for the disk's running operation. If the disk was lost meanwhile, it found no export, and counted no failure.

**Fix.** The stop also counts the exports that it began with and that were lost.

**Tests.** `stop_fails_if_it_loses_a_disk_while_it_waits_for_another_operation` and `upgrade/stop_hides_disk_lost_meanwhile.py`.

# K626: the return of a paused host slowed the forced wakes of its disks

**Found by** an independent test at scale: 800 disks took 36 to 55 s instead of 13 to 15, and the host was sealed 11 to 15 times.

**Cause.** A seal evicts only the attachments that the sealing host's wakes wait for. The host re-attached all others, and each of their wakes then had to ask it again. The repeated seals ended with
[the fix of K550](k550-forced-wake-evicts-uploading-holder.md). After that, the script still took 20.5 s, with 799 re-attachments.

**Fix.** The recoverer's claim lists the disks that forced wakes on any host wait for. The holder leaves those alone for as long as the claim is renewed. That is only a delay, so no rule changes, and a recoverer
of 0.5.0 lists none. The script took 10.0 s, with one seal and 2 re-attachments, together with [the other savings](../recovery-requests.md); one run each, on a busy machine.

**Cost.** A re-attaching host reads its descriptor once more. A listed disk no longer has the chance to save its unflushed writes by winning the race against a wake that has already given up on its host.

**Test.** `returned_holder_reattaches_only_the_disks_that_no_forced_wake_waits_for`. Without the fix it had 17 re-attachments and 3 seals instead of 1 and 1.

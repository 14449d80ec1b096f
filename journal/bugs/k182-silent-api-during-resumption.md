# K182: a host answered no probe while it resumed its disks

**Found by** an independent test of the operator's tools. After a restart with one slow head, a peer forced a second disk. A plain wake then took a
third from its running guest, which lost a completed write.

**Cause.** Each disk is served once it is resumed, but the API started only after the last, or after 10 s. The other disks of a sealed log
[count as awake](k28-other-disks-count-as-asleep.md) only while their host confirms them.

**Fix.** The API starts before the resumption, behind the gate of [an upgrade](k128-forced-wake-during-upgrade.md), and confirms the attachments
that have a resume record. `/healthz` and the other requests still wait.

**Cost.** That wait now counts towards `--api-timeout`.

**Tests.** `restarted_host_confirms_a_resumed_attachment_while_another_is_stalled` and `upgrade/forced_wake_during_slow_start_exposes_disk.py`.

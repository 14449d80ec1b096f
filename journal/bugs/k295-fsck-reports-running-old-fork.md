# K295: `fsck` reported the pin of a fork that a host of 0.3.0 was still creating

Found by an independent test of the fix of [K171](k171-lost-head-releases-pin.md). An operator who deleted the reported pin would have
exposed the new fork's data to GC.

**Cause.** A pin of an earlier release was encoded like a completed one, although that release writes it before the head.

**Fix.** A completed pin has its own field. `fsck` reports a pin that is neither pending nor completed only if no host of an earlier
release is registered. It lists the hosts before it reads the pins and heads.

**Cost.** A listing of the logs and a GET for each, if some pin's owner was not checked. While such a host is registered, `fsck` misses
the lost head of an unwritten fork of an earlier release. GC of this release still keeps its pin.

**Rejected.** The pin's age: the store's interface has no modification time, and a fork can stall for any duration.

**Tests.** `fencing/fsck_reports_running_old_fork.py` and `reports_an_unmarked_pin_only_while_no_host_of_an_earlier_release_is_active`.
`keeps_and_reports_the_unmarked_pin_of_a_lost_head` has no such host, and passes without the fix.

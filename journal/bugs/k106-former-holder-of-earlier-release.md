# K106: the probe of a former holder misjudged earlier releases

An independent test of the fix of [K28](k28-other-disks-count-as-asleep.md) found both errors. A holder of 0.3.0 that could read
the store but not write to it blocked every unforced wake. And a healthy holder of 0.2.0 counted as dead, so a purge succeeded
under its guest.

**Cause.** Those releases lack the probe's route. The fallback accepted a read of the store. And 0.2.0 refuses every
request with a binding, since it cannot read the sender's descriptor; the first guess, a second missing route, was wrong.

**Fix.** The fallback reads the disk's status, without a binding, to see whether the attachment is open. The bucket shows the
rest: the host must have a new, active log within 5 s.

**Cost.** In a rolling upgrade, such a request lists the hosts up to ten times.

**Test.** `stale_holder_of_an_earlier_release_keeps_its_disk_only_if_it_can_write`.

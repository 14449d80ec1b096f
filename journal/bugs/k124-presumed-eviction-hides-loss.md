# K124: `sleep` succeeded without completed writes after a lost descriptor

**Found by** a test of a lead from reading the fixes of [K1](k01-success-without-completed-writes.md) and [K59](k59-lost-descriptor.md).
A paused holder was taken over for another disk, and its descriptor was then lost. When it continued, it closed the disk without its
unflushed writes, and `sleep` succeeded.

**Cause.** A holder that finds seals but no descriptor must assume that each of its disks was evicted. It also replaced the attachment id,
which records that a forced wake has accepted the loss.

**Fix.** It keeps the id, so the attachment counts as interrupted, and `sleep` fails with `unflushed_writes`. The new id also prevented a
re-attachment after a swap without a response; the holder now closes the disk in that case.

**Test.** `sleep_fails_after_a_holder_without_its_descriptor_dropped_completed_writes`.

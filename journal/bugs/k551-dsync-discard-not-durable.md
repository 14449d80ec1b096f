# K551: a discard through an `O_DSYNC` descriptor was not durable

**Found by** an independent test of files. After the loss of the host, the punched range had its old data.

**Cause.** `FUSE_FALLOCATE` has no open flags, and every open had the handle 0.

**Fix.** The handle says whether the open had `O_DSYNC`, which needs no state across a crash. The handle 0 of a descriptor that 0.5.0 has opened says nothing,
so its discards are flushed too.

**Cost.** One flush for each discard through such descriptors. For those of 0.5.0, that lasts until their program opens the file again.

**Test.** `discard_flushes_the_device_only_through_a_synchronous_descriptor`. It fails without the flush.

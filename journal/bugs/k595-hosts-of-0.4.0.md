# K595: a rollback to 0.4.0 disconnected QEMU, and its forced wake dropped a file's writes

**Found by** an independent test of guests. **Ended by refusing 0.4.0**, not by a fix of its behaviour.

**Cause.** That release knows neither inflight regions nor files.

**Change.** A host does not start beside a running host of 0.4.0, and hands nothing over to one. Its descriptor has at least version 5 in every stage of the bucket, so a host of 0.4.0 that starts
later cannot take it over. [The list of deleted code](../format-6.md#hosts-of-040).

**Test.** `unsupported_release_neither_precedes_nor_replaces_nor_takes_over_a_host`, with the real 0.4.0.

# K379: an undone drain of a host of 0.3.0 still discarded writes

Fixed, and in no release. An independent test of the fix of [K351](k351-drain-of-old-host-refuses-discard.md) found it by throttling the listing of
heads. `drain --undo` succeeded, and the drain then ended an interrupted attachment and reported success.

**Cause.** The upgraded host ended the attachments, but only the drained host learns of an undo.

**Fix.** The fix of K351 is reverted, so the command fails before it changes anything.

**Rejected.** An undo can be sent to any host, so signalling it locally is not enough. Polling the drained host's state misses an undo that a
drain without the flag follows, and 0.3.0 reports no count of undos.

**Tests.** `refused_drain_of_the_previous_release_discards_nothing`, and `upgrade/undone_drain_of_old_host_discards_writes.py`, which accepts the refusal.

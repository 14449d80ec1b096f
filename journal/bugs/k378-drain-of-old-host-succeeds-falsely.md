# K378: a drain of a host of 0.3.0 succeeded without ending its earlier attachments

Fixed, and in no release. An independent test of the fix of [K351](k351-drain-of-old-host-refuses-discard.md) found it. After 0.3.0 had restarted
at another address, `drain HOST --discard-unflushed` exited with status 0, but a disk stayed suspended, or its snapshots failed with `unflushed_writes`.

**Cause.** The upgraded host ended only the attachments that a takeover had interrupted. It left the others to 0.3.0, which skips those of another address.

**Fix.** The fix of K351 is reverted, so the command fails again. Ending the other attachments too would have widened
[K379](k379-undone-drain-of-old-host-discards.md).

**Tests.** `refused_drain_of_the_previous_release_discards_nothing`, and `upgrade/drain_of_old_host_after_address_change.py`, which accepts the refusal.

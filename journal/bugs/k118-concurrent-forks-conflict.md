# K118: concurrent forks failed under throttling

**Found by** an independent test of the [fix of K83](k83-edit-applied-twice.md), before its release. With 503s for a tenth of the PUTs,
4 to 7 of 40 concurrent forks of one disk's current content failed with `conflict`.

**Cause.** A swap that was sent twice may have landed, so the creation of a snapshot is not repeated. That also applied to the
temporary snapshots of forks and exports, which nobody else names.

**Fix.** They start again with a new snapshot. It costs nothing.

**Test.** `fork_and_export_of_the_current_content_succeed_after_a_late_refusal` fails without the fix.

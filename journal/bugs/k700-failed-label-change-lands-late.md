# K700: a failed change of labels landed after its reversal

**Found by** a search for other instances of [K504](k504-failed-command-lands-late.md).

**Cause.** A change that left a sleeping disk's labels as they were swapped nothing, so a delayed swap's condition still held.

**Fix.** It always swaps the head.

**Cost.** One PUT for a change without an effect.

**Test.** `failed_change_of_labels_does_not_land_after_its_reversal`. It failed without the fix.

# K924: GC compacted a rolled back head that a later disk of its name hides

**Found by** the simulator's phase of single objects, in seed 17752, once in 4,000 runs.

**Cause.** A deleted disk's head was rolled back to its live version. That has the same data, so GC took it for the current one and compacted it. The deleted version then lacked packs, and the live one
could not be reached, because the name has a later head.

**Fix.** GC reads the next key of the name before it maintains a live disk.

**Cost.** One GET for each maintenance.

**Test.** `does_not_compact_a_live_head_that_a_later_disk_of_its_name_hides`, seen to fail without the fix.

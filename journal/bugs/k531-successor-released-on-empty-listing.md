# K531: GC deleted a successor's data if its pin or its parent's pack was absent once

**Found by** an independent test of the lifecycle, and a review. Putting the object back did not help, because the tombstone had
become final.

**Cause.** `release_successor` took an empty listing of pins, or of packs, as proof that the successor needs nothing.

**Fix.** It reads the successor's head, and the roots of the last successor. A referenced pack that is absent is an error. A host
caches the end of each chain, so that releasing a chain stays linear. Deleting the pin of a lost fork by hand no longer gives it
up; `fsck --release-pin` does.

**Cost.** For each release, a GET of the last successor and its usage pages. While the successor needs the tombstone, one GET
replaces the listing of its pins.

**Test.** `keeps_the_packs_of_a_successor_whose_only_pin_is_lost` and
`reports_the_lost_pack_of_a_purged_parent_and_keeps_it_once_restored`, seen to fail without the fix.

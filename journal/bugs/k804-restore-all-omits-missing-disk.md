# K804: `restore --all` omitted a lost disk whose name was reused

**Found by** an independent test of the fixes of K510 to K527. It restored the rebuilt source's empty disk without a word.

**Cause.** A restore takes one disk for each name.

**Fix.** It fails for that name, with both ids, until `--id`, `--at` or `backup accept deletion` decides. A source of 0.5.0 cannot show that a disk was lost, so there the newer one is taken.

**Cost.** None.

**Test.** `a_restore_does_not_choose_between_a_lost_disk_and_its_successor`. Seen to fail with the fix disabled.

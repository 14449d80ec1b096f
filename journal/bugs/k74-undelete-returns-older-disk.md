# K74: an overtaken `undelete` returned an older disk, or none

An independent test of leads found it. Another host undeleted and deleted the disk between the LIST and the GETs of an
`undelete`. [The other half of K74](k83-edit-applied-twice.md) has another cause.

**Cause.** The search skipped a key that led to a later incarnation, which its listing lacked. And it checked only afterwards
that the name was free, so it also missed a disk that was created and deleted meanwhile.

**Fix.** A key counts if it leads to a deleted disk of that name. The request reads the newest incarnation before and after
its search, and starts again if a disk has had the name in between.

**Wrong guess.** Reading it only before the search breaks rule `ReadSourceBeforeDestination`: the destination can then be an
earlier head of the same disk, and the redirects form a cycle. `undeletes_a_disk_that_has_had_the_destination_name_meanwhile`
caught that.

**Cost.** An `undelete` needs one more LIST and GET.

**Tests.** `overtaken_undelete_returns_the_last_disk_of_its_name` and
`undelete_does_not_skip_a_disk_that_is_deleted_during_its_search`.

# K721: GC deleted the data of forks, or of the current head, while a head was rolled back

**Found by** the search for other instances of K531, the model, and the test that rolls back each object.

**Cause.** GC took any version of a head for the current one. One from before a fork lacks its snapshot, a redirect that is
retained again expires, and a reservation is cancelled.

**Fix.** Before it deletes anything of a disk, GC lists its references, and fails on a fork that the head does not know or on a
second head. It neither compacts a disk that has a pack of a later epoch, nor deletes such a pack of a cancelled creation. [What
remains](../lost-and-restored-objects.md#what-cannot-be-detected).

**Cost.** One LIST for each purge, and for each examination or wake that deletes anything.

**Test.** `putting_back_any_rolled_back_object_restores_every_disk` and
`keeps_the_data_of_a_fork_that_the_restored_head_of_its_parent_does_not_know`, seen to fail without the fix.

**The remainder.** An import's packs have the epoch of its reservation, so GC took a head that was rolled back to it for an abandoned import, and deleted them. An import now writes a marker under `references/` between its
commit and its answer, which GC lists anyway. That costs one PUT and one round trip for each import, and an object that stays. `keeps_the_packs_of_an_import_whose_head_is_rolled_back_to_its_reservation` was seen to fail without the fix.

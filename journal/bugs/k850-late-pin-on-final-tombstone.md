# K850: a late pin stayed on a final tombstone

**Found by** the simulator, in seed 3000000000378 of a branch with other timing. A copy of a fork's hedged PUT landed after GC had finished the parent.

**Cause.** A pin counted as needed for as long as its fork lived, and nothing examines a final tombstone for its pins. `wakedisk gc` even copied it.

**Fix.** A committed fork's pin that has no copy is deleted if its parent is a final tombstone.

**Cost.** Three GETs for such a pin. No data was affected.

**Test.** `deletes_the_pin_of_a_live_fork_that_a_late_put_creates_on_a_final_tombstone`, seen to fail without the fix. The seed's timing is gone, so it was not rerun.

# K97: a takeover read the last copy of a record, and dropped it

An independent test deleted the marker of one log store, and the newest commit object of another. The first still had
the other copy of that flush, and all three stores answered. The wake succeeded without the flush.

**Cause.** `seal_group` used only the records of the stores that count towards the quorum, because each object that a
store in use loses restarts the takeover. A store that had its marker and lacked an older slot was dropped in the same way.

**Fix.** A store that does not count is used, and watched like the others, if it has a record that they lack. Otherwise
it is still left out. The model always used every record that was read, so the engine had differed from it.

**Cost.** A takeover restarts for each loss in a store that has a last copy.

**Test.** `recovers_the_last_copy_of_a_record_from_a_zone_that_does_not_count`.

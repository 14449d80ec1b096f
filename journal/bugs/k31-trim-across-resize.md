# A trim erased a write beyond the previous end of the disk

Found by an independent test of the clients and connectors, and one of GC.

A trim to the last byte zeroes the whole last block. It decided that before waiting for a read or for memory, during
which a resize and a write to the rest of that block could finish.

**Fix.** The size is checked again under the lock, and a change repeats the attempt.

**Test.** `trim_to_the_end_preserves_a_write_beyond_it_after_a_resize`.

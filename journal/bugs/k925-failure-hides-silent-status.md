# K925: a retired group waited 4 s longer for its checkpoints

**Found by** `retired_group_is_checkpointed_only_once_two_of_its_members_are_lost`, which failed once an unrelated request had changed its random draws.

**Cause.** A member's failure in the active group erased the server's status, even if that already said that it does not answer. Its member in an earlier group then counted as running until the request timed out.

**Fix.** A failure erases only a successful status. The test is unchanged.

**Cost.** None.

# K141: `accept-checkpoint` discarded an intact interim checkpoint

**Found by** an independent test of the repair commands, on a store that sends no checksums. The report had no known lost flush,
but a corrupted response during the discard made the disk lose 11.

**Cause.** The checkpoint table was read once, and a table that did not decode counted as lost. Separately, the report showed the
head's generation, although the disk would continue from the table's.

**Fix.** Every read of a table is repeated until it is intact, or four responses are equal. The report describes the checkpoint
that a discard would use.

**Cost.** Three more GETs for a damaged table. While every response is corrupted differently, the request times out. The original script took
that for a set-up error, and now ends its fault after the timeout.

**Tests.** `corrupted_responses_discard_no_interim_checkpoint`, `accepted_checkpoint_of_a_lost_log_is_the_interim_one`, and
`fencing/accept_checkpoint_discards_intact_checkpoint.py`.

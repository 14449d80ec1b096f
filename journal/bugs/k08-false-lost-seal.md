# K8: an intact log was reported as damaged

The simulator's seeds 68786, 5059856, 5152391 and 5158511 failed with `it has lost a seal`, although their zones only
exchanged addresses.

**Cause.** An exchange that was undone between the read of a seal and that of the marker looked like a lost seal. That
member never counted again, nor did the misrouted slots that it held for another member.

**Fix.** A lost seal matters because the member may have accepted a later record and lost it too, while the other copy
is in a member that was not read. It is therefore ignored when every member has been read and is complete. Repeating the
reads was rejected: it only makes the race rarer.

With only this change, all four seeds pass. Later changes alter what a seed does, so the directed test is the lasting
one.

**Tests.** `addresses_that_reach_other_buckets_while_the_seals_are_checked_damage_no_log` and
`passes_the_seeds_that_reported_a_lost_seal`.

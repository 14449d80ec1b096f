# K527: a copy of a target deleted the original's base snapshots

**Found by** an independent follow-up of earlier testers' leads. The original copied 32 MiB for each change of 4 KiB.

**Cause.** Both had one target id.

**Fix.** The id is stored with the `store` URL, and a target at another URL draws its own. The endpoint cannot tell a copy with the same URL, because one cluster's hosts may use different endpoints.
But the source shows one: a job finds snapshots with its own id, and its record knows none of them. It then gives that disk's snapshots another id, and leaves the others alone. It swaps the record first, so a job
with an outdated record cannot take its own target for a copy.

**Cost.** With the same URL, the target that comes second sends each changed disk whole, once: the first has deleted the shared base before anything tells them apart. A target that moves leaves one snapshot per disk at the source.
So does one whose bucket is rolled back.

**Tests.** `a_copy_of_the_target_leaves_the_originals_base_snapshot`, and `a_copy_of_the_target_with_the_same_url_costs_one_transfer_of_the_whole_disk`. Each was seen to fail without its fix.

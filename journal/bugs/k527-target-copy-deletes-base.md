# K527: a copy of a target deleted the original's base snapshots

**Found by** an independent follow-up of earlier testers' leads. The original copied 32 MiB for each change of 4 KiB.

**Cause.** Both had one target id.

**Fix.** The id is stored with the `store` URL, and a target at another URL draws its own. A copy with the same URL at another endpoint is not told apart, because one cluster's hosts may use different endpoints.

**Cost.** A target that moves leaves one snapshot per disk at the source.

**Test.** `a_copy_of_the_target_leaves_the_originals_base_snapshot`. Seen to fail with the fix disabled.

# K772: a wall clock that was wrong for 10 s deleted a snapshot with 7 days left

**Found by** an independent test of the operator's tools.

**Symptom.** With a clock 40 days behind during `snapshot create --expires-in 7days`, or 40 days ahead during one examination, the snapshot was gone within a minute.

**Cause.** One reading of a wall clock set `expires_at`, and another decided the deletion.

**Fix.** A snapshot also stores the end of its lifetime on `gc/clock`, and expires only when both clocks agree. See [the decision](../snapshot-expiry-proof.md).

**Cost.** About 20 bytes for each expiring snapshot. A host that does not collect reads the clock when it creates one.

**Tests.** `details::wrong_wall_clock_does_not_shorten_the_lifetime_of_a_snapshot`, and
`due_snapshot_without_a_time_on_the_clock_expires_a_lifetime_later_despite_restarts`.
Both were seen to fail with the fix disabled.

# K233: a takeover dropped a log store commit with a damaged header

An independent test of the stores found it. A host crashed before the heartbeat after a flush, and one bit of that commit's
header flipped in all three log stores, or in two beside a silent one. The wake succeeded without the flush.

**Cause.** A member was examined only below the lane's end. In a mirrored group the end excludes the last slot, which may
have reached only some members. That is right for an absent object, but a damaged one was treated alike.

**Fix.** Rule `RefuseDamagedLastSlot`: a member with a damaged slot below its first seal counts only if a complete member
has that slot's records. The takeover otherwise waits for a silent store, or fails with `damaged`.

| Rejected | Reason |
|---|---|
| Raise the lane's end over a damaged slot | The intact members would not count if the commit had reached only the damaged one |
| Treat every unreadable slot so | A slot can be absent below a seal that release 0.3.0 copied from another store |

**Limit.** A damaged header does not show whether it was acknowledged, or was a seal. With such a slot in one store and no record
in a second, the takeover needs the third.

**Tests.** `takeover_fails_until_a_damaged_last_header_is_restored`, `takeover_waits_for_the_only_intact_copy_of_a_last_header`
and `leads/damaged_zonal_header_loses_flush.py` fail without the fix. `one_damaged_last_header_needs_no_silent_zone`
bounds it.

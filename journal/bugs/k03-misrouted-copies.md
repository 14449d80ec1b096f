# K3: a misrouted address put every copy of a flush in one zone

An independent test sent the requests of all log stores to one zone, flushed ten times, and destroyed the host and that
zone. The wake succeeded without any of the flushes.

**Cause.** The host counted addresses, not buckets. Each copy had a key of its own, so one bucket accepted all of them.

| Option | Result |
|---|---|
| Read the marker after each PUT | Twice the round trips, and the read may take another connection than the PUT, as after a change in DNS |
| Read the marker on the PUT's connection | A proxy can route each request separately |
| `If-Match` on a placeholder in each slot | Twice the PUTs, and release 0.3.0 would report the placeholders as damage |
| **One key for all copies, with different bodies** | The conditional PUT itself is the proof, without a further request |

**Fix.** Rule `CreateOneKeyInEveryStore`: a batch takes one slot, and creates it in all three stores. A bucket accepts
only one body for a key, so three successes are three buckets, however each request was routed. The header's new
`store_index` makes the bodies differ, since a PUT that finds its own body counts as a retry. A PUT that finds another
commit excludes its store. Exchanged addresses no longer misplace anything, because every bucket gets every key.

The descriptor marks such a group as mirrored. A takeover then seals and checks all 36 lanes in each store. A store's last
slot proves only the slots before it, since its other copies may never have arrived. Release 0.3.0 at first read the
additional copies as misrouted slots, which [was not safe](k102-old-recoverer-of-mirrored-group.md).

**Found on the way.**

- The simulator now misroutes requests. In seed 446, a takeover whose addresses reached only two buckets reported
  `damaged`. It now waits, as for a silent store.
- Release 0.3.0 can copy a seal to the slot after one that is still in flight. A later takeover read that slot as missing,
  and its final check did not notice that it had arrived. The check now reads such slots again.

**Cost.** None beyond that of [K2](k02-silent-zone-hides-loss.md).

**What remains.** A write cannot show that its bucket is a member: an address that reaches a fourth bucket with the same
name and keys costs that copy until the next check of the markers.

**Tests.** `flush_survives_the_zone_that_several_addresses_reached`, `takeover_waits_while_all_addresses_reach_one_zone`,
`takeover_does_without_the_only_zone_of_an_unacknowledged_commit` and
`recovers_a_flush_that_reached_two_zones_below_their_seals`. In seeds that exchange addresses, the simulator now accepts
only that report from `fsck`, and its audits destroy a zone as well.

A store can now have a seal where another has a commit. In seed 12281, the clean-up's deletion of such a commit was
misrouted, and removed the seal. The store with the commit keeps its own seal in the next slot, and an acknowledgement
needs that store, so the simulator allows exactly this deletion, once an address has changed and while another store has
a seal in that lane.

That check at first knew only the commits that were stored after the faults began. Seed 521 showed the same deletion for an earlier
commit, so the check now starts from the commits that the stores already have. Its other conditions are unchanged.

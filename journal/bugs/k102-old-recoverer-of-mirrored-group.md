# K102: release 0.3.0 recovered mirrored lane groups by its own rules

An independent test of the fix for [K2](k02-silent-zone-hides-loss.md) let a host of 0.3.0 take over a new one.

- The holder crashed with a commit that only one zone had, and that zone was lost during the takeover. Release 0.3.0 had
  taken the copy for proof that the lane's member had the slot, and stored that in the descriptor. No release could then
  recover the log.
- Two zones lost an old commit of a lane in the third's range, and the third was silent. The wake succeeded without 20
  flushes, because 0.3.0 checks each lane only in one store.

Any claim by 0.3.0 also dropped `is_mirrored`, so this release then did the same.

**Wrong guess.** The `mirror` model showed that the old recoverer loses nothing with one faulty store. It has no ends, and
both faults are in the old treatment of ends.

| Option | Result |
|---|---|
| Only restore the flag | A recoverer of 0.3.0 would still drop flushes without an error |
| A newer version of the descriptor | Old hosts could not list a new one, or forward to it |
| A newer version of the marker | Release 0.3.0 reports that as an emptied store, which invites a discard |
| **A newer version of the mirrored commit objects** | It fails with `unsupported_format` before it stores an end. That this also prevents a discard was a wrong guess: see [K117](k117-old-host-discards-new-log.md) |

**Fix.** A commit header with `store_index` has version 4. Readers take `is_mirrored` from the host's release, which every
claim keeps. A host no longer counts on those of 0.3.0 to watch other logs. The copying of seals for groups that are not
mirrored is gone: only 0.2.0 and 0.3.0 write those, and their takeover always waits for the lease.

**Cost.** In a rolling upgrade with log stores, only an upgraded host can take over an upgraded one, as in the earlier
upgrades. On a host of 0.3.0, such a wake fails, and `fsck` cannot read those logs.

**Tests.** `writes_only_the_commits_of_mirrored_groups_in_version_4`; `zone_that_lacks_a_slot_of_any_lane_does_not_count` and
`takeover_does_without_the_only_zone_of_an_unacknowledged_commit`, which now clear the flag; and the scripts
`old_recoverer_needs_lost_zone.py` and `old_recoverer_misses_published_loss.py`. The tests of takeovers run on both
layouts. One of them showed that a store with a latency of 3 s counted as silent, since a listing and its confirming read
were one step of progress. They are now two.

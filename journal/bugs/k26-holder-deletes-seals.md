# K26: a replaced holder deleted its seals

An independent test of the log stores delayed a holder's listing and one heartbeat response across a forced wake. The
old holder then acknowledged 10 of 10 flushes, and all were lost.

**Cause.** The sweep of dropped lane groups deleted every zonal lane that the host's last answered heartbeat lacked.
That included a group whose heartbeat was stored but unanswered, and so the recoverer's seals. The recoverer had skipped
the heartbeat lease because of those seals.

**Fix.** Rule `SweepOnlyDroppedGroups`, now in the quorum model: the sweep deletes a lane only if its group is no newer
than one that the host has seen published, and a later answered heartbeat lacks it. Both facts come from the host's own
successful swaps, and a group never returns, so no recoverer's descriptor has that lane.

Releases 0.2.0 and 0.3.0 keep the bug, so their takeover waits out the heartbeat lease and then checks the seals again.
With `--no-lease`, 0.3.0 reads its descriptor after each write, but 0.2.0 reads only the group's marker. A takeover
therefore swaps a format 2 marker for an equivalent one of format 3 before it lists the lanes. A recoverer that itself
runs an old release is still exposed.

**Cost.** A forced takeover of a 0.3.0 host with log stores waits 2.75 s instead of 0.55 s.

**Tests.** `sweep_keeps_the_seals_of_a_group_whose_heartbeat_is_unanswered`,
`takeover_does_not_rely_on_the_seals_of_a_host_of_release_0_3_0` and
`takeover_replaces_the_markers_of_a_host_of_release_0_2_0`.

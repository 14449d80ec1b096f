# K128: a forced wake during an upgrade let a peer take the host's other disks

**Found by** following a lead from an independent test of recorded histories. A wake without `--force` took a running guest's disk.

**Cause.** The forced wake seals the predecessor's log. Its other disks then [count as awake](k28-other-disks-count-as-asleep.md)
only while the host confirms their attachments. The successor had the listener, and held or refused those probes.

**Fix.** Until the transfer has ended, the successor confirms each attachment that has files in `--socket-dir`, if it reaches the
store. The predecessor's death ends the transfer.

**Cost.** If only the predecessor hangs, or the host can read but not write the store, the disks of a stalled upgrade need
`wake --force`.

**Limit.** While a predecessor of 0.3.0 finishes its API requests, for up to 5 s, no process answers the probe.

**Another address.** An independent test of the fix changed `listen` in the upgrade. The predecessor had stopped its API, and the successor
served only the new address, so nothing answered at the one in the heads. It now serves the inherited listener too, until the transfer ends.
That does not help if the upgrade also turns TLS on or off, or if the new settings would expose tokens at the previous address.
`upgrade/forced_wake_during_tls_change_exposes_disk.py` is an expected failure.

**Tests.** `successor_confirms_the_attachments_that_its_predecessor_still_serves`,
`successor_with_another_address_serves_the_previous_one_until_the_transfer_ends`,
`upgrade/forced_wake_during_stalled_upgrade_exposes_disk.py` and `upgrade/forced_wake_during_address_change_exposes_disk.py`.

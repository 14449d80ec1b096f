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
If its settings would expose tokens there, it refuses to start.

**Another scheme.** If the upgrade turns TLS on or off, the successor does not speak the protocol that the heads name. Serving both on one port
would need the predecessor's key, which 0.3.0 does not pass. So a peer whose probe fails at once repeats it with the other scheme. It uses
`http` only where it may send its token in clear text, and only after `/healthz` has answered there without that token. A peer of 0.3.0 does not.
A wake after a crash costs one more refused connection.

**Tests.** `successor_confirms_the_attachments_that_its_predecessor_still_serves`,
`successor_with_another_address_serves_the_previous_one_until_the_transfer_ends`,
`probe_sends_no_token_in_clear_text_to_a_host_that_refuses_http`, `upgrade/forced_wake_during_tls_change_exposes_disk.py`,
`upgrade/forced_wake_during_tls_removal_exposes_disk.py`, `upgrade/forced_wake_during_move_to_loopback_exposes_disk.py`,
`upgrade/forced_wake_during_stalled_upgrade_exposes_disk.py` and `upgrade/forced_wake_during_address_change_exposes_disk.py`.

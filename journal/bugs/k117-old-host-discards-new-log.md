# K117: a host of 0.3.0 discards an intact log of 0.4.0

**Found by** an independent test of the [fix of K102](k102-old-recoverer-of-mirrored-group.md). A host of 0.4.0 with log stores
crashed. `accept-checkpoint` on a host of 0.3.0 reported no known loss, and with `--discard-flushes` dropped 20 of 20 flushes.

**Cause.** That release reports every error of a takeover as a stall, `unsupported_format` too, and a stall allows a discard.
Its report does say "upgrade this host".

The same mistake in this release is [K123](k123-newer-format-counts-as-loss.md).

Before a discard, 0.3.0 abandons the log. That reads no commit, and ignores every unreadable object. The one step that a new host can influence is
its wait for the lease.

**Fix.** A log with log stores advertises its lease plus 2^40 ms. This release subtracts that, and 0.3.0 waits for it, so its request times out
without a discard. The offset is in the value itself because a claim of 0.3.0 drops unknown fields. That host keeps renewing its claim, so a
new one stops following a claim that still waits for the lease four heartbeats after its end.

| Option | Why not |
|---|---|
| A newer version of the descriptor or the head | Old hosts could not list a new host or its disks, or forward to it |
| A lease of 0 and the format version of 0.2.0, for which an abandonment reads the log stores | An old recoverer would skip the lease of a live host |

**Cost.** The old host's operations on that disk wait until an upgraded host has recovered the log. If that finds the disk damaged, the discard
then takes effect. An old host can still recover a log without commits in the log stores, but only while all three answer.

**Tests.** `release_0_3_0_cannot_discard_an_intact_log_in_log_stores` and `fencing/old_host_discards_intact_mirrored_log.py`.

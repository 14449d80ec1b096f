# K742: two log servers that are rolled back in place lose an outage's flushes

Open. It is the remainder of [K562](k562-two-rolled-back-log-servers.md), and was found during its fix. With one zone and the bucket down, the files of the other
two servers were overwritten with earlier copies. The wake succeeded without 533 flushes, those of 30 s.

**Cause.** A snapshot of a device, or a copy into the existing file, keeps the birth time by which a server detects a restore. K562's file shows why this cannot be told from a power loss.

**Test.** `tests/reproductions/k742_rollback_in_place_loses_outage.py`.

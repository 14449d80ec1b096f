# K383: `fsck` reports a slot that a log store never accepted

Open; no fix was attempted. **Found by** the simulator, in seed 80077511, which also fails on an earlier development build. It has not been shown on real processes.

Two log stores exchanged addresses, the PUT of a slot to the third failed, and its host was then taken over. After the faults had ended, `fsck` reported that slot as
"missing or truncated" in the third store. The cause is unknown: the report may be false, or the slot may have too few copies.

**Test.** `simulator/fsck_reports_slot_after_zone_swap.py`.

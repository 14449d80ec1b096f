# K265: a device that stayed suspended blocked the stop of another below the same volume

**Found by** reading the code for [K250](k250-stop-during-resumption-blocks-volume.md).

**Cause.** A stop refuses the resumptions that have not begun. The flush of a resumed device below the same volume then waited for a
request that only the next process could answer.

**Fix.** A device's flush waits for the resumptions of those that share a volume with it. If one of them still has its resume record, the stop logs an
error and skips the flush, as it continues after any failed one.

**Cost.** That device's cached writes stay in the page cache for the next process, and do not survive a power loss.

**Test.** `guests/stop_with_unresumed_device_blocks_volume.py`.

# K951: `create --from --wake` succeeded on a disk whose first guest was running

**Found by** an independent test of the fix of [K830](k830-create-succeeds-on-used-disk.md). The second guest got the first one's socket.

**Cause.** Any first attachment counted as that of the command which this one repeats.

**Fix.** It counts only while its totals show no read and no write.

**Cost.** One request for the status, only in a repetition.

**Test.** `create_refuses_an_existing_disk_that_may_have_other_content` has this case. The finder's script failed before the fix; the test's new case was not run without it.

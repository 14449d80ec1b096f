# K382: a wake fails with `damaged` while two log stores do not answer

Open; no fix was attempted. **Found by** the simulator, in seed 80065238. It has not been shown on real processes.

One log store had been emptied and was down, and the other two failed intermittently. A takeover logged that it waits for unreachable log stores, and then
failed with the same cause: "needs 2 complete log stores; s3://zone-0 does not answer; s3://zone-1 does not answer". A plain wake returned that as `damaged`.
The run ended there, so it does not show whether a later wake succeeds.

**Lead.** The text is that of the stall which `takeover/quorum.rs` reports, so some caller turns a stall into a failure. Its kind should say that the stores are unavailable.

**Test.** `simulator/silent_log_stores_fail_wake_as_damaged.py`.

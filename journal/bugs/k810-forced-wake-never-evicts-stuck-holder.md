# K810: a forced wake with a short timeout never evicts a holder that cannot upload

Open. An independent test of the fix of [K550](k550-forced-wake-evicts-uploading-holder.md) found this regression. While the store failed the holder's PUTs of packs, every
`wake --force --timeout 25s` ended with `timeout`; 0.5.0 took 3 s. With log servers, a holder that is cut off from the bucket is evicted after 31 s instead of 5.

**Cause.** `wait_for_holder_stall` starts its 30 s again in each request, and the log servers' lease confirms ownership without the bucket.

**Test.** `tests/reproductions/k810_forced_wake_never_evicts_stuck_holder.py`.

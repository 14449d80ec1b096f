# K793: repeated sleeps lifted a tenant's rate quota

**Found by** an independent test of the fix of [K601](k601-limit-change-lifts-ceiling.md): 50 MiB/s under a quota of 1 MiB/s.

**Cause.** A sleep starts all delayed requests at once. They were charged to the quota, but that debt delayed only requests that the next sleep started again.

**Fix.** An attachment that begins while its account owes more than admitted requests can cause gets no bypass. If it ends before the debt is paid, its queued requests fail. It has then completed none.

| Rejected | Why |
|---|---|
| A sleep that waits for the quota | A tenant could hold up a drain |
| Failing the delayed requests of every sleep | A forced wake writes a file's page cache back through the limiter, and would lose completed writes |
| Refusing the wake | The holder learns a disk's tenant only from the wake's own swap |

**Cost.** None outside that state.

**Open.** `disk-iops` and `disk-bandwidth` bind one attachment, so a token without a rate quota still exceeds them by waking again, as it can with a new fork.

**Test.** `repeated_sleeps_do_not_lift_a_quota`, seen to fail without the fix.

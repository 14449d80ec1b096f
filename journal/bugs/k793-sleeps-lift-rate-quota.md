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

**The remainder.** `disk-iops` and `disk-bandwidth` bound one attachment, so a token without a rate quota exceeded them by waking again. A host now keeps what a disk's last attachment owes, for 8,192
disks, and the next one inherits it under the same rule. The debt is judged at the rate at which it is paid: at the new limit, a wake with 1 byte/s would make any debt look like one request's. A debt for the whole
token was rejected, because one disk's sleep would stall its others. Each further disk or host still has an allowance of its own, and so does each fork in a chain of them, which only a rate quota bounds. The cost is that a throttled disk which is woken at once waits for its earlier requests.

**Tests.** `repeated_sleeps_do_not_lift_a_quota` and `repeated_sleeps_do_not_lift_the_limits_of_a_disk`, seen to fail without their fixes.

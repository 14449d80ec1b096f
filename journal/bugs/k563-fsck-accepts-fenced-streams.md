# K563: `fsck` accepted a log that its servers could not recover

**Found by** an independent test of log servers. A stalled takeover's only copies were on three restarted servers, and `fsck` gave the signal to restart the next zone.

**Cause.** `fsck` had a proof of its own, which took the answer `Fenced` for success.

**Fix.** Once a takeover has begun, `fsck` fences the streams too, and evaluates the answers with the takeover's `GroupView`. For an `Active` log, `Fenced` is a problem, and
the first needed batch is read, which shows a raised floor. A new request that inspects without fencing was rejected: a server of 0.5.0 closes the connection on it.

**Cost.** One read for each member, and one fence if the log is not `Active`.

**Tests.** `fsck_names_the_servers_that_a_stalled_takeover_waits_for`, which was seen to fail.

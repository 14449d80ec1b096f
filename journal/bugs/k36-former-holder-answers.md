# K36: a former holder answered for a disk that it had lost

Independent tests of the API, the lifecycle and request histories found it. Through a host that had been taken over,
`sleep` and `limit` succeeded without effect, `status` was stale, and a restore was refused.

**Cause.** Three handlers used the open disk without confirming its ownership. `sleep` turned `held_elsewhere` into a
success, although it had no attachment id.

**Fix.** `limit`, restore and delete confirm the ownership first, and `sleep` is forwarded. `status` waits 1 s for the
confirmation, and otherwise gives that as its `stall_reason`, so that it still works during an outage.

**Cost.** Each of these costs the holder as much as an empty flush, and `limit` fails during an outage.

**Tests.** The four with `former_holder` in their name, in `tools/sim/tests/former_holders.rs`.

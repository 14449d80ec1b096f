# K78: `accept-checkpoint` sealed a healthy host

**Found by** an independent test of a lead from reading `lifecycle/lost_log.rs`. One corrupted response to a read of the head
made `accept-checkpoint --discard-flushes` abandon the log of a running host.

**Cause.** The command took any `damaged` error from the attempt to release the disk for a failed takeover.

**Fix.** It reads the log's descriptor before it discards anything. While that is `Active` it starts again, and so refuses with
`held_elsewhere`.

**Test.** `discard_refuses_a_healthy_holder_after_one_damaged_read_of_the_head` finds a takeover marker without that check.

# K127: a reconnection after a memory fault repeated completed writes

**Found by** an independent test of the [fix of K15](k15-truncated-guest-memory.md), which introduced it. A flushed block was
overwritten from a buffer that the guest had reused.

**Cause.** A queue resumes at its used index. After a fault, the requests in flight are not added to the used ring. If a later
request had completed, that index named a completed request.

**Fix.** A queue detects such a gap. The export then refuses every VMM, and the host releases the disk as a takeover does, so
the refusal also holds after a restart or an upgrade. Without a gap, the VMM can still reconnect. Completing the requests
through a new mapping was rejected, since that can fault too.

**Cost.** That guest must be restarted. One more atomic load for each request.

**Tests.** `memory_fault_refuses_a_reconnection_only_if_that_would_repeat_a_completed_request` and
`guests/reconnection_after_memory_fault_repeats_write.py`.

# K10: a refused conditional wake ended a running guest

It was a documented caveat. An independent test showed it with a resize that overtook a `wake --force --if-content-version`.

**Cause.** The wake asked the holder for its writes, then ended the attachment, and only then compared the version.

**Fix.** The holder compares the version and stops accepting writes under one lock (`sleep?if_content_version=`). A holder that
does not answer is first taken over without an eviction, so that it can re-attach the disk after a refusal. It is evicted
only if it moves the disk to a new log with the expected version.

**Cost.** That last case needs two takeovers.

**Second attempt.** The disk could still change, or the wake time out, between the holder's sleep and the wake's swap. The holder now
releases the disk provisionally (`sleep?provisional=true`): it pauses every request, clears the head's holder and keeps the
attachment. That is the state after a takeover, so it needs no new field: other hosts refuse a restore, a delete and a plain
wake, and forward a resize. The holder polls the head, and re-attaches the disk in a new epoch after 5 s, or once another edit has
landed. The wake's swap and that re-attachment replace the same version, so exactly one lands. The head has every completed write,
and the disk serves nothing in between, so for the log and for fencing the two steps equal a sleep and a resumption.

Rejected: a suspension as the reservation, which would refuse the resize and outlast a waker that crashes.

**Cost.** The guest of a wake that fails stalls for up to 5 s at a time, and a waker whose swap always takes longer times out. The guest of a
wake that succeeds gets errors for 60 s instead of a disconnection.

**No fix exists** for a timeout. Some write to the store must end the attachment and give the disk to the waker. If the store stops
answering the waker once that write is sent, the waker sees the same whether it landed or not. It cannot report success, which is false if the
write was lost, so it times out in both cases. In one of them the guest has ended, and cannot be continued: the holder sees the same
as after a wake that succeeded.

**Not changed.** In these cases the attachment still ends before the wake's swap:

- An unconditional wake, whose caller wants it ended whatever the disk has.
- A block device. Its page cache would go on completing writes during a pause, which the wake would then discard.
- A holder of 0.3.0, and one that is evicted because it does not answer but keeps re-attaching the disk.

**Tests.** `conditional_wake_that_a_change_overtakes_leaves_the_guest_running`, `refused_wake_leaves_the_disk_to_a_holder_that_does_not_answer`,
`tools/sim/tests/daemon/forced_wakes.rs` and `caveats/failed_wake_after_eviction_ends_guest.py`. In the simulator and the fault campaign, a wake that was
refused no longer explains a guest's error. `caveats/timed_out_wake_ends_guest.py` is an expected failure.

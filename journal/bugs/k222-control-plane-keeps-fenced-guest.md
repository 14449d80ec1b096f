# K222: the example control plane left a fenced guest running

Suspected by an independent test of the operator's tools, and reproduced by `api/control_plane_keeps_guest_after_takeover.py`.

**Cause.** It assumed that a guest ends with its host process. After a takeover, the idempotent `vmm start` found the old guest
and did nothing, so the agent stayed on a dead socket. No data was at risk.

**Fix.** It runs `vmm stop` before it wakes a disk that was taken over, and after a wake that waited for a takeover. A failure or
timeout of that `stop` is only logged, because the machine may be dead.

**Cost.** One more status request for each wake. A `stop` that hangs delays the recovery by 30 s.

**Limit.** It stores no state, so it does not stop the old guest if somebody else has woken the disk, or if it is killed just
after a wake that waited for a takeover. `start` gets the attachment's id, by which a VMM program can detect that.

**Test.** `example_starts_agents_recovers_those_of_a_killed_host_and_sleeps_idle_ones`.

# K70: the example control plane abandoned agents

An independent test of the API killed `examples/control_plane.py` between a wake and `vmm start`. The next process saw an awake
disk, and never started its guest. It also ignored the disks that a rebooted host had left suspended.

**Cause.** It took `awake` as proof of a running guest, and `suspended` as proof of a later resumption.

**Fix.** Each process runs the idempotent `vmm start` once for each attachment that it sees, before it judges idleness. It wakes a
suspended disk, which succeeds once that disk's host is back.

**Cost.** A restart of the supervisor repeats one wake and one `vmm start` for each awake disk, and restarts the idle timers.

**Test.** `example_starts_the_guests_of_an_interrupted_wake_and_of_a_rebooted_host`.

# K760: a vhost-user guest's memory is charged to the daemon's cgroup

Open. An independent test of guests under memory pressure found it. With a `memory.max` of 768M and a documented need of 720M, the daemon was killed after a
guest had read 730 MiB into memory that it had not touched. The charge stays until the VMM exits, so in one of two runs three restarts failed too. A VMM that
populates its memory first caused no charge.

**Cause.** The daemon writes a read's data into the guest's shared memory, and Linux charges such a page to the process that first faults it in.

**Lead.** The daemon cannot move the charge. Under a finite limit it could refuse a sparse memory file; the recipes could preallocate. No fix was attempted.

**Test.** `tests/reproductions/k760_guest_memory_charged_to_daemon.py`.

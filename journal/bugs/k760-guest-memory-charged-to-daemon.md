# K760: a vhost-user guest's memory is charged to the daemon's cgroup

Partly fixed. An independent test of guests under memory pressure found it. With a `memory.max` of 768M and a documented need of 720M, the daemon was killed after a
guest had read 730 MiB into memory that it had not touched. The charge stays until the VMM exits, so in one of two runs three restarts failed too. A VMM that
populates its memory first caused no charge.

**Cause.** The daemon writes a read's data into the guest's shared memory, and Linux charges such a page to the process that first faults it in.

**The charge cannot be moved.** Linux charges the cgroup of the address space that takes the fault. `process_vm_writev` and `process_madvise` would use the VMM's, but need the right to trace it, and the daemon has no privilege and
another user. vhost-user has no message that asks a VMM for a page. A helper in a third cgroup would only hide the memory from both limits.

**Fix.** If a memory limit applies to the daemon and not to the VMM, the holes in a guest's memory files count against what the limit leaves beyond the daemon's own need. A guest that has sent no request yet is refused
beyond that, and the log names the VMM's option that preallocates. A running guest is only counted, so no restart or upgrade ends one.

**Open.** A VMM can punch holes afterwards, as a balloon does. The daemon could detect that only with `mincore` before every read, and could then only end the guest.

**Cost.** One `fstat` and `fstatfs` for each region when the table changes, and a few reads in `/proc` and `/sys` if it has holes.

**Tests.** `finds_only_a_limit_that_the_vmm_does_not_share` and `refuses_only_a_new_guest_beyond_the_claims_of_the_others` test new code. `tests/reproductions/k760_guest_memory_charged_to_daemon.py` shows
the rest, and with `--sparse` the refusal.

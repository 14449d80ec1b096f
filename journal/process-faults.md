# Faults of the host's own process

## Problem

On f96b031, a failed write to standard error panicked the task that was logging. The process lived on, and no flush
completed again. SIGHUP killed a host with unflushed writes. A full filesystem, a start with a wrong store, or a restored
old resume record each cost guests their graceful restart.

## Decisions

These options were compared by reasoning and fault tests, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Log output | A queue bounded in bytes, and one writer thread | Ignoring write errors: a full pipe still blocks |
| Panics | A hook that logs and aborts | `panic = "abort"` in the profile: the simulator catches panics to report seeds. A graceful shutdown: it would publish state whose invariants have just failed |
| Reloading | Compare the files' contents every 2 s, and SIGHUP | SIGHUP alone: secret stores replace files without a signal. One token: hosts reject each other during a rotation |
| Space for a resume record | A file written at wake, overwritten and renamed at shutdown | One spare file that is deleted at shutdown: another writer can take its space first |
| Wrong store | The record names the store URL and endpoint | Keeping the record when the disk is not found: a copy of the bucket has the disk, and would take the guest's writes |
| Outdated record | The record names the generation | The epoch, which was the first attempt: compaction of a sleeping disk raises it, and would have refused a valid record |
| A host that cannot create sockets | `stalled`, with the cause | A new state: released clients could not parse the list of hosts |

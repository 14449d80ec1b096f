# K351: `drain HOST --discard-unflushed` fails for a host of 0.3.0

Fixed. An independent test of mixed fleets found it by following the upgrade steps. The command failed with `unknown query parameter`, and
drained nothing.

**Cause.** The upgraded host forwarded the parameter, which 0.3.0 refuses.

**Fix.** After that refusal, it sends the drain without the parameter. That alone is not enough: the drain of 0.3.0 skips a disk that a takeover
has already released, so a snapshot of it would still fail with `unflushed_writes`. The upgraded host therefore ends those attachments itself.

**Test.** `drain_discards_the_unflushed_writes_of_the_previous_release`, and `upgrade/drain_of_old_host_refuses_discard_flag.py`.

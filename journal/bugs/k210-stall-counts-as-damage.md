# K210: a stalled checkpoint counted as damage in GC's metrics

Found by simulator seed 41007692 on 08470e3.

**Cause.** A requested pass waits 20 s for an awake disk's checkpoint before it skips the disk's expired snapshots. It counted
that timeout in `gc_errors_total`, which stands for damage or a rejected delete, so an outage of the store raised the alert.

**Fix.** Only the pass's own report has the timeout. `wakedisk gc` still exits with 1.

**Test.** `requested_pass_does_not_wait_for_a_stalled_checkpoint`.

The simulator still takes that entry of the report for a failure, as seed 60021748 shows on 297a587.

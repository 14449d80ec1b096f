# K123: the log of a later format counted as lost

**Found by** tests of a lead from [K117](k117-old-host-discards-new-log.md), on objects whose version was raised. No release writes them yet.

**Causes.** A takeover reported every error as a stall, so `accept-checkpoint` reported a loss for commit objects of a newer version. A
group marker of a newer version counted as an emptied log store, so `--discard-flushes` discarded that intact log. The command also
ignored a checkpoint table of a newer version, which was found by reading.

**Fix.** All three fail with `unsupported_format`. The claim still tells other hosts not to wait.

**Tests.** `reports_no_loss_for_commit_objects_of_a_newer_version`, `reports_no_loss_for_group_markers_of_a_newer_version` and
`reports_no_loss_for_a_checkpoint_table_of_a_newer_version`. Each fails once the fix of its cause is removed.

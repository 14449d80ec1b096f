# K934: a plain drain during a graceful stop ended the guests of open files

**Found by** an independent test of restarts, whose control plane repeated a drain that failed with `busy`. No write was lost. Release 0.5.0 has it too.

**Cause.** Only an export knows whether its file is open. The drain took the suspended disks for those of an earlier process, and ended them without asking.

**Fix.** Without `--discard-unflushed`, a drain ends no attachment without an export while the host stops, and no suspended file that waits for its resumption. That file is resumed once the drain has failed, so a repetition can decide.

**Cost.** None.

**Test.** `plain_drain_keeps_a_file_that_a_stop_has_suspended_or_that_waits_for_its_resumption`. It fails without the fix.

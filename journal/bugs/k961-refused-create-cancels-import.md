# K961: a refused `create` cancels the import of its name

**Found by** an independent test of the fix of K604. Partly open.

**Cause.** A request takes the share of the unfinished import of its name once the difference between them fits. Above a lowered limit, a difference of zero fits, and the whole request then does not.

**Attempt.** `Keeper::is_exceeded` refuses first, but only if the ledger and the process's latest count are both above the limit. A request that exceeds the limit by itself is refused without a count, so the latest
count can precede the import, and the finder's script still fails. Comparing only the ledger's `settled` should close that, and was not tried.

**Test.** The end of `request_that_cannot_replace_an_import_within_the_quota_leaves_it_running` covers the case with a later count.

# K103: log stores that failed together had no backoff

An independent test of the fix for [K2](k02-silent-zone-hides-loss.md) let two zones accept markers and drop commits. The
host opened a lane group and checkpointed every disk each 2.5 s, without end.

**Cause.** A failure counted only if one store failed alone, so that a broken link would not keep the zones out. That
exception had been harmless while a store that only refused commits hurried no checkpoint.

**Fix.** Every failure counts.

**Cost.** After repeated failures of a host's own link, its flushes stay in the main bucket for up to five minutes.

**Test.** `zone_that_fails_repeatedly_causes_few_checkpoints_and_returns_when_it_works`, with one to three zones.

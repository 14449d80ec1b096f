# K781: one host's short `--gc-reattach-timeout` ended the guests of the others

**Found by** an independent test of the operator's tools, by reading.

**Symptom.** A holder with the default of a day could not continue after a pause, if any other host had a short timeout.

**Cause.** Any host collects any disk, and applied its own setting.

**Fix.** A log's descriptor has its host's timeout, and a collector waits for the longer of that and its own. If release 0.5.0 has written the descriptor, only the collector's applies.

`--log-retention` stays the deleting host's decision: lowering it is how an operator states that the bucket has no copy, and frees the logs that are already retained.

**Cost.** One GET for each examination of an interrupted disk that has work, once the collector's own timeout has passed.

**Test.** `collection::collector_with_a_short_reattach_timeout_waits_for_that_of_the_holder`.
It was seen to fail with the fix disabled.

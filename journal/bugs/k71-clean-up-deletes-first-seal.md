# K71: the clean-up deleted a lane's first seal

An independent test of fencing raced recoverers of 0.2.0 and 0.3.0. The old one could not read the new one's seal, and
stored its own after it. After the clean-up, a 0.2.0 holder with `--no-lease` acknowledged flushes that were lost.

**Cause.** The clean-up of a log store kept only the last slot of each lane.

**Fix.** In the descriptor's lanes, it deletes an object that is small enough to be a seal only after reading it as a
commit. A lane with several seals no longer counts as garbage. The marker swap of [K26](k26-holder-deletes-seals.md)
fences that holder even if an old release does the clean-up.

**Cost.** One background GET for each commit object of at most 256 bytes.

**Test.** `clean_up_keeps_the_first_of_two_seals_in_a_log_store`.

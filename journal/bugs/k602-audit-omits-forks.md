# K602: after 1,000 refusals, a token created disks without an audit line

**Found by** an independent test of tenants, with forks whose `wake` fails.

**Cause.** The audit log inferred from an error's kind that a request had had no effect, and then suppressed its line. A request of several steps can fail with any kind after its first.

**Fix.** Only a request that never reached its handler, or a read, can lose its line. Marking each effect in the handlers was rejected, since a new route would have no mark.

**Cost.** A token that may change something can write a line for each refusal, as it always could for each success. Beyond its budget, each response is 100 ms late.

**Test.** `failed_request_that_created_a_disk_has_a_line_after_any_number_of_refusals`, seen to fail with the binary of 0.5.0.

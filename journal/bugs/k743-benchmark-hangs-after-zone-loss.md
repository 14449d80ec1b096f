# K743: a benchmark with a lost zone of log servers hung once

Open. **Found by** CI, on efcaf2e4 at a load average of 170 on 32 cores. `benchmarks_verify_their_data_after_the_loss_of_a_zone_of_log_servers` reached its timeout of 600 s, and left no logs.

**Tried.** Its three commands passed about 350 further runs, most of them with 12 or 24 at once on two to four cores. Reading the changes of takeovers and server groups showed no unbounded wait on that path.
The cause is unknown, and so is whether it is in the product, in the benchmark or in 0.5.0 too.

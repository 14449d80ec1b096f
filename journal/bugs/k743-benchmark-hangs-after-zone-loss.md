# K743: a benchmark with a lost zone of log servers hung once

Open. **Found by** CI, on efcaf2e4 at a load average of 170 on 32 cores. `benchmarks_verify_their_data_after_the_loss_of_a_zone_of_log_servers` reached its timeout of 600 s, and left no logs.

**Tried.** Its three commands passed about 350 further runs, most of them with 12 or 24 at once on two to four cores. Reading the changes of takeovers and server groups showed no unbounded wait on that path.
The cause is unknown, and so is whether it is in the product, in the benchmark or in 0.5.0 too.

**A second reading** went by what can last 600 s. Calls of the API and waits for processes time out, and a checkpoint acknowledges any flush within 30 s. That leaves a deadlock in a host, for which the locks of the log and of the servers' client show no cycle, and the benchmark's
NBD requests, which have no timeout. One of those could hang when its host was killed: [K870](k870-nbd-request-never-completes.md), which is fixed. It needs a thread to be preempted at one instruction, which fits an overloaded machine, but nothing shows that it was the cause.

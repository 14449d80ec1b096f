# K625: after brief throttling, a host's writes stayed collapsed

**Found by** an independent test at scale. A host with 750 disks needed 131 PUTs/s, and the store allowed 220. After 20 s at 100, its guests stayed at two thirds of their rate, and waited up to 20 s.

**Cause.** With full memory, every disk was above half of the share, so all were checkpointed at once, each with little data. The same load then needed 340 PUTs/s, which kept the memory full.

**Fix.** [A bounded number of the most urgent disks](../memory-compression.md) is checkpointed while the store refuses PUTs, and flushed blocks are compressed in memory. The script's host now needs 25 PUTs/s,
and keeps 1,500 writes/s, also for 130 s without the reduction.

**Cost.** CPU for the compression, and longer logs while the store throttles.

**Tests.** `incompressible_writes_recover_from_full_memory_on_a_store_that_carried_them_before` failed without the bound, and `no_write_waits_for_memory_while_checkpoints_get_few_puts` with all mechanisms switched off.

# K920: a discard behind a lost descriptor ignored the log servers of other hosts

**Found by** an independent test of the fix of [K561](k561-salvage-drops-intact-flushes.md). On a host without `log-server`, `accept-checkpoint` reported no lost flush, and its discard lost 40 of 40.

**Cause.** The search used the log stores of all listed hosts, but only this host's servers.

**Fix.** It asks the members of every listed log's groups, under each id that those logs have for the bucket. That [was incomplete](k936-discard-misses-last-log-server.md).

**Cost.** A listing on each of those servers, only behind a lost descriptor.

**Test.** `discard_behind_a_lost_descriptor_finds_servers_that_only_other_hosts_have`, seen to fail without the fix.

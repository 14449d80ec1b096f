# K620: descriptor exhaustion stalled all guests of a host for good

**Found by** an independent test of limits. 620 disks were woken at a limit of 1,024 before their guests connected. After a store outage of 6 s, no flush completed again, and the API accepted no connection.

**Cause.** A wake was admitted by the descriptors that were free at that moment, and reserved none for its guest. The accept loops then took each descriptor that a store connection released.

**Fix.** [A budget](../descriptor-budget.md). The host now admits 256 of those wakes, and refuses the others with the cause. The first 20 guests completed 6,000 of 6,000 flushes after the outage, in one run of the
finder's script, which was changed to accept the refusals.

**Cost.** A host serves one NBD disk or file for each 4 descriptors of its limit, and one vhost-user-blk disk for each 20. The packaged limit is 1,048,576. Each store request makes one `getrlimit` call, which was not timed.

**Tests.** `guests_of_all_admitted_wakes_connect_and_leave_descriptors_to_the_store_and_the_api`, which was seen to fail without the budget, at its wakes; its outage was added later; and `concurrency_limit_follows_the_unreserved_descriptors`.

# K605: a quota was exceeded after a reload, or the loss of its ledger

**Found by** an independent test of tenants.

**Cause.** An account of over 1,000 disks trusted its ledger, although hosts without the quota had added disks since. And a host kept using its surplus after the ledger was deleted, because it compared only `recall_id`,
while the new ledger gave the same quota away at once.

**Fix.** A process resets the ledger of each account that a reload adds or removes, and at its start and exit those of the accounts that it has no quota for (rule `ResetAfterUnlimitedUse`).
A surplus lasts 2 s beyond a read that shows its grant, and a ledger's first count waits as long.

Two shorter designs were rejected on paper. A count at each process's first request would stall the forks of a large account after every restart, for one GET per disk. Deleting the ledger instead of resetting it
would drop the grants of paused hosts.

**Cost.** One LIST at each start and exit. The first request after a reset, or of a new account, waits 2 s and for a count: an absent ledger does not show whether it is new or lost.

**Remainder.** While hosts have different files, the quota does not hold. If the last host without it crashes, and another has counted since that host's start, the next routine count finds its disks.

**Tests.** In `rules/quotas.rs`: `disks_that_were_added_without_the_quota_count_once_it_is_back`, `surplus_ends_with_its_ledger` and `creation_in_flight_keeps_its_share_after_the_loss_of_the_ledger`.
All three failed before the fix.

# K628: `tenant rewrap` timed out, and `backup verify` checked 14 disks a second

**Found by** an independent test at scale. [The overload of sandboxes](k628-overload-of-lifetimes.md) has the same id.

**Cause.** A rewrap takes five round trips for each tenant, and ran under `api-timeout`. A repetition takes four for each finished one, so above some size none ever finished. `adopt` had the same limit.
A verification checked 8 disks at a time, however many hosts the target had, and each range took 8 MiB of a budget of 64 MiB, whatever its size.

**Fix.** The command line asks for lines of progress, with which both commands run as maintenance jobs, without a timeout. The plain response stays the default: a script that checks only the HTTP status
would otherwise take a failed rewrap for a success, and erase the old master key. A verification checks 64 disks for each of up to four hosts, with permits apart from the passes' jobs, and a range is charged its size.
All checks of a host now share `fsck`'s limits on reads, so the memory does not grow with that number.

**Cost.** A job that waits for bytes beyond its 20 s ends, and is sent again.

**Tests.** `commands_on_all_tenants_outlast_the_api_timeout` and `verification_of_small_disks_overlaps_their_round_trips`. Both failed before the fix.

## At ten times the usual size

One run each, with a debug build on a machine whose load was 60 to 160 on 32 cores. They show what finishes, and are no benchmark.

| 30,000 tenants, the standard store | Result |
|---|---|
| `tenant rewrap` | 86 s; 151,000 GETs and 30,000 PUTs; 108 MiB |
| The same, and the key store is down for 15 s in the middle | It fails after 10 s, with the cause. The repetition takes 101 s for the remaining 21,573, and then every tenant has the new key |
| `tenant list`, with a cold cache | 59 s |
| `tenant adopt` | 117 s |

| 20,001 small disks of 20,001 tenants, half of them forks; 2 source and 3 target hosts and both stores (5 to 25 ms) on 6 cores | Result |
|---|---|
| First pass; its coordinator is killed halfway | All are current after about 560 s. Its successor sends its first job within 60 s of the kill |
| Unchanged pass | 28 s |
| `backup verify`, on the two remaining hosts | 452 s, or 44 disks a second; 9.8 GiB compared; 328 MiB; no problem |
| `backup restore --all` | 140 s; all 20,000 disks read correctly |

Nothing else broke. A repeated rewrap still reads every finished tenant, and a host that starts with a copy of the key store checks every tenant first, which was not measured.

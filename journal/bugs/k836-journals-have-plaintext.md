# K836: write journals have tenants' data in plaintext

**Open. Found by** an independent comparison of the manuals. A journal is a private file in a tmpfs. It outlasts a crashed daemon until the next start, and can be swapped out.

**Partial fix.** The packaged unit has `MemorySwapMax=0`, which also keeps the keys in the daemon's heap out of swap. It was not tested on a machine with swap. A restart removes the unit's cgroup, so the
pages of an earlier process lose that limit.

| Option | Why it was not built |
|---|---|
| `mlock` | Ends with the process, and needs a limit of 1.5 GiB |
| Encrypt each entry with the tenant's key | This would fix it. It is a new format of the journal, which 0.5.0 could not resume after going back, and adds a pass over each write. It was not attempted |

**Test.** `tests/reproductions/k836_journal_has_tenant_plaintext.py`.

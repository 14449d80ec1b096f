# Only a request abandons a log

**Problem.** A takeover that waited for silent log stores and one that had found objects missing both ended as `damaged`, which permitted
abandoning the log. A restore or purge did that after 10 s, for all tenants' disks in it ([K382](bugs/k382-silent-log-stores-reported-as-damaged.md)). A watcher did it if it
believed that the log held no disk, which could be wrong ([K306](bugs/k306-abandonment-damages-idle-disk.md)) or undecidable ([K235](bugs/k235-lost-log-without-disks.md)).

**Decision.** A stall carries its own error, `log_unavailable`, from the place that sees it, so no caller chooses a kind for it. Nothing abandons a log
implicitly. That deletes the watcher's search and two of the model's three rules.

| Rejected | Reason |
|---|---|
| Only change the kind of the repair's stall | One tenant's purge would still turn the other disks' wait into an error, and end the watchers' attempts |
| Let a purge swap its head while the log is `Sealing` | The holder's lease may still be valid, and the tombstone would need rules of its own |
| `accept-checkpoint` as the only command | It names a disk, so a lost log without disks would be retried for ever. `abandon-log` names the host |

`fsck` had its own idea of which slots a log store must have, and reported the slot before a misrouted seal ([K383](bugs/k383-fsck-reports-unwritten-slot.md)). It now shares the takeover's function.

# K171: GC took a lost head for an abandoned fork

A review of `check_pin` gave the lead. The head of a successor was deleted, and restored after the grace period. GC had deleted its
inherited packs by then.

**Cause.** An absent head, or one with another id, counted as proof that the pin's owner never had a head.

**Fix.** GC keeps the pin if the owner is the parent's successor, or has a pack or a pin on one of its snapshots. Each of those follows
the creation of its head. `fsck` names the pin of a lost successor, also if a new disk has taken the key.

**Cost.** Up to five LISTs before the release of an abandoned pin. The data of a lost fork stays until the operator deletes its pin.

**Remainder.** A lost fork without any of these leaves the same objects as an interrupted `create --from`. GC releases its pin,
and its reads fail after the head is restored: `fencing/collector_erases_data_of_lost_fork.py`.

**Tests.** `fencing/collector_erases_data_of_lost_successor.py`, `collection_keeps_the_pin_of_a_fork_whose_head_is_lost` and
`data_of_a_lost_successor_is_collected_once_its_pin_is_deleted`.

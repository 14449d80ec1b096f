# K171: GC took a lost head for an abandoned fork

A review of `check_pin` pointed to it. The head of a successor was deleted, and restored after the grace period. GC had deleted its
inherited packs by then.

**Cause.** An absent head, or one with another id, counted as proof that the pin's owner never had a head.

**First fix.** GC keeps the pin if the owner is the parent's successor, or has a pack or a pin on one of its snapshots. Each of those follows
the creation of its head. `fsck` names the pin of a lost successor, also if a new disk has taken the key.

**Cost.** Up to five LISTs before the release of an abandoned pin. The data of a lost fork stays until the operator deletes its pin.

That missed a lost fork without any of these, which left the same objects as an interrupted `create --from`.

**Fix.** A fork creates its pin as pending, and completes it by compare-and-swap before it is acknowledged. Without a head of its owner, GC
releases only a pin that is pending after that head was read. The pins of earlier releases are kept like
completed ones ([K294](k294-unfinished-old-fork-keeps-pin.md)), and those releases read both states. If the host crashes before the completion, a repetition, the first wake or GC
completes the pin. `fsck` reports a completed pin without a head. The model has five rules for this.

**Cost.** A PUT and a GET in sequence for each fork, and a GET in its first wake. The pin of a fork that was interrupted on an earlier
release stays until the operator deletes it. Collectors of 0.3.0 still release the pin of a lost head.

**Limit.** A fork that was never acknowledged, used ([K296](k296-used-fork-keeps-pending-pin.md)) or seen by GC still counts as interrupted if its head is lost. The model also
showed that a fork which stalls before its head's PUT is not fenced if the head that took its key is lost during that stall, as before.

**Rejected.** A release only on an abort record: a crashed host writes none, so every interrupted fork would keep its snapshot forever.
A new version of the pin: 0.3.0 could then not collect any parent during an upgrade.

**Tests.** `fencing/collector_erases_data_of_lost_successor.py`, `fencing/collector_erases_data_of_lost_fork.py`,
`collection_keeps_the_pin_of_a_fork_whose_head_is_lost`, `data_of_a_lost_successor_is_collected_once_its_pin_is_deleted`,
and `keeps_the_pin_of_an_unwritten_fork_whose_head_is_lost` with the tests after it in `rules/pins.rs`.

# K154: a delayed collector deleted the pin that the purge of a damaged head had kept

An independent test of the fix for K131 found it. A collector read a pin before the purge rewrote it, and the head that it named
afterwards. It deleted the pin, and then the data of the fork, which was live under another name.

**Cause.** `check_pin` took the replacement tombstone's id as proof that the pin's owner never had that key.

**Fix.** A replacement tombstone justifies no deletion. `check_pin` keeps the pin, and so does a fork whose create finds such a
tombstone. `fsck` reports the pin if no head has the owner's id. K155 has the same cause.

**Cost.** The pin of an abandoned fork whose key has such a tombstone stays until the operator deletes it.

**Remainder.** Collectors of 0.3.0 do not recognize the tombstone.

**Tests.** `fencing/delayed_collector_deletes_retained_pin.py`, `collector_keeps_a_pin_that_it_read_before_the_purge_of_a_damaged_head`,
`fork_keeps_its_pin_if_its_new_head_is_purged_before_the_response` and `fsck_names_a_pin_that_leads_only_to_a_replacement_tombstone`.

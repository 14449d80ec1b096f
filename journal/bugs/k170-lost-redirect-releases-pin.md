# K170: a lost redirect released the pin of a live fork

**Found by** an independent test of `fsck`. The first head of an undeleted fork, a redirect, was deleted. `fsck` was clean, and after the
grace period GC deleted the fork's data.

**Cause.** The pin names the fork's first key. `fsck` checked only that the pin exists, and GC took the absent head for an abandoned fork.

**Fix.** `fsck` reports a needed pin whose key has no head, or that of another disk. GC keeps the pin if the absent head has a marker,
which the undelete of a fork now writes itself, or with the evidence of [K171](k171-lost-head-releases-pin.md).

**Rejected.** A search of all heads before each release would cost 40,000 GETs for each fork that a crash interrupts.

**Cost.** A GET and a PUT for each undelete of a fork, and a GET for each fork in `fsck`.

**Second fix.** GC still deleted the live fork's data if the marker was lost too or a new disk took the key, and the fork had no packs
or pins. The completed pin of K171 now shows that the fork was created, whatever its first key holds.

**Tests.** `fencing/fsck_misses_lost_redirect_of_fork.py`, `fencing/collector_erases_fork_behind_lost_redirect.py`, and
`lost_redirect_of_a_fork_is_reported_and_keeps_its_pin`.

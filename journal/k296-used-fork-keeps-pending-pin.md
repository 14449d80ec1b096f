# K296: GC deleted the data of a live fork whose pin had stayed pending

Found by an independent test of the fix of [K170](k170-lost-redirect-releases-pin.md). A host crashed between a fork's head and the
completion of its pin. The fork was deleted and undeleted under another name, its first head was lost, and a new disk took that key.
After the parent's purge, the fork's reads failed.

**Cause.** Only a repetition, the first wake and GC completed the pin. Other requests succeeded on a fork that GC still counted as interrupted.

**Fix.** Rule `CompletePinBeforeUse`. The one function that edits sleeping heads completes the pin of a fork that has never been awake,
which covers resizes, labels, snapshots, exports, forks of it, sleeps and soft deletions. An undelete, and a `create` that returns an
existing fork, complete it too. A request that swaps no head reads it again afterwards.

**Cost.** One GET for each such edit and each undelete of a fork, and two for a request without a swap.

**Limit.** Requests that only read a head complete no pin, and neither does a host of 0.3.0. If such a host is the first to wake the
fork, later wakes and edits skip the completion, and the fork's first pack protects its pin.

**Open.** An independent test of this fix woke the fork on 0.3.0 without a write, so it had no pack. A later wake and snapshot on this release left the pin
pending, because `may_have_pending_pin` requires `epoch == 0`. After the head was lost, `fsck` was clean, and GC deleted the data once the parent
was purged. The restored head's reads failed: `fencing/pending_pin_after_old_wake.py`. A lead: complete the pin of every fork that has no pack,
or record the completion in the head ([K323](k323-silent-pins-block-forks.md)).

**Tests.** `fencing/pending_pin_of_undeleted_fork_is_released.py` and `completes_a_pending_pin_before_each_acknowledged_use`.

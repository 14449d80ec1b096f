# K296: GC deleted the data of a live fork whose pin had stayed pending

Found by an independent test of the fix of [K170](k170-lost-redirect-releases-pin.md). A host crashed between a fork's head and the
completion of its pin. The fork was deleted and undeleted under another name, its first head was lost, and a new disk took that key.
After the parent's purge, the fork's reads failed.

**Cause.** Only a repetition, the first wake and GC completed the pin. Other requests succeeded on a fork that GC still counted as interrupted.

**First fix.** Rule `CompletePinBeforeUse`. The one function that edits sleeping heads completes the pin of a fork that has never been awake,
which covers resizes, labels, snapshots, exports, forks of it, sleeps and soft deletions. An undelete, and a `create` that returns an
existing fork, complete it too. A request that swaps no head reads it again afterwards.

**Cost.** One GET for each such edit and each undelete of a fork, and two for a request without a swap.

That skipped every fork with `epoch > 0`. An independent test of the fix woke the fork on 0.3.0 without a write, so it had no pack that
protected its pin. A later wake and snapshot on this release left the pin pending. After the head was lost, `fsck` was clean, and GC deleted the
data once the parent was purged.

**Second fix.** A wake records the completion in the head's `is_pin_completed`, and only that field lets a request skip the pin. Release 0.3.0
drops the field, which costs another GET. An upgrade opens disks without a wake, so the new process completes the pin of an adopted fork in the
background: a guest must not wait for `pins/`.

**Cost.** One GET in the first wake of each fork after a host of 0.3.0 has written its head, and in each edit until then. A resumption does not
wait for it ([K368](k368-silent-pins-block-resumption.md)).

**Rejected.** Completing the pin of every fork without a pack: each wake of an unwritten fork would wait for `pins/`, and a restore can remove a fork's packs.

**Limit.** Requests that only read a head complete no pin, and neither does a host of 0.3.0. If only such hosts have used an unwritten fork whose creation
was never acknowledged, and its head is lost, the bucket has exactly the objects of a creation that crashed before the PUT of its head. No collector
can distinguish the two histories. `fencing/pending_pin_after_only_old_use.py` shows the loss.

**Open.** The fix of K368 gave up a part of the second fix. Nothing waits for the background completion, so the pin stays pending if the host stops while `pins/` fails
after a resumption or forced wake. An independent test showed that in 3 of 3 runs: `fencing/pending_pin_after_forced_wake.py`. A bounded wait at a sleep or stop
would narrow it, and has not been tried.

**Tests.** `fencing/pending_pin_of_undeleted_fork_is_released.py`, `fencing/pending_pin_after_old_wake.py`,
`completes_a_pending_pin_before_each_acknowledged_use` and the three tests after it in `rules/pins.rs`.

**Closed in 0.5.0** by [reservations](../reservations.md), which replace the fixes above.

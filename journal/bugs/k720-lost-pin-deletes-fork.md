# K720: one lost pin made GC delete a fork's data

**Found by** the search for other instances of K531. It needs a deleted snapshot, or a purged parent that has not transferred its
packs.

**Cause.** Nothing but the pin named such a fork.

**Fix.** The pin has a copy under `references/`, which GC lists with the pins. The audit and `wakedisk gc` copy the pins of
earlier releases.

**Cost.** One PUT for each fork, after its answer. One more key in the DELETE of the pin, and a third LIST in each listing of
pins, concurrent with the others.

**Test.** `putting_back_any_lost_object_restores_every_disk`, seen to fail without the fix.

# Reservations: forks and undeletes that never conclude anything from an absent head

## Problem

A fork wrote its pin and then its head. A pin without a head was therefore either an interrupted fork, which GC should release, or a lost
head, which it must keep. 0.4.0 told them apart by a pending bit in the pin, which every use of a fork had to clear. That took six rules of the model,
and left three bugs: an uncleared bit lost data ([K296](bugs/k296-used-fork-keeps-pending-pin.md)), clearing it made wakes depend on `pins/`
([K323](bugs/k323-silent-pins-block-forks.md)), and a pin without the bit leaked ([K294](bugs/k294-unfinished-old-fork-keeps-pin.md)).

An undelete had the same shape. It named its destination in the source, and whichever head first existed there decided it. Once that head
was damaged, nobody could know the outcome ([K157](bugs/k157-purge-destroys-retained-disk.md)). Markers, a search of eight incarnations and a scan of all heads narrowed that.

Those patches had also taken a fork from 4 round trips to 7.

## The minimum

A request waits for a response in four places:

1. The pin's key has the snapshot's id, which a read of the parent gives.
2. The pin precedes the confirmation, or GC's "read the mark, then list the pins" can miss it. Only a clock could replace that.
3. The confirmation precedes the commit, because anybody may use a live head.
4. The commit precedes the response.

Everything else can overlap one of those. The reservation must precede the pin, so it goes beside the parent's read, and so
does the listing of the name. A wake is a swap of the head, so it can be the commit. An index of live names can write its entry beside
the reservation: a crash then leaves at most an unindexed reservation, which has no pin and no data.

| Sequential round trips | 0.4.0 | Now | Minimum | LISTs, 0.4.0 and now |
|---|---|---|---|---|
| `create` | 3 | 2 | 2 | 4, 2 |
| Fork of a snapshot | 7 | 4 | 4 | 4, 1 |
| Its first wake | 3 | 2 | 2 | 0 |
| Both, with `--wake` | 10 | 4 | 4 | 4, 1 |
| Fork of a running disk | 12 | 6 | 4 | 4, 1 |
| Fork to a purged name, and its wake | 9 + 6 | 9 + 4 | 5 + 2 | 6, 5 |
| `delete` of a fork that has never been awake | 3 | 2 | 2 | 0 |
| Undelete to the same name | 15 | 15 | 5 | 6, 6 |

The counts are from one trace of each operation's requests, against a store with a constant latency of 100 ms. Collecting a purged fork took 5 more LISTs in 0.4.0, and this change removes none of them.

A plain `create` needs one read before its PUT, since the first incarnation may be a lost tombstone. A fork of a running disk needs the reservation,
the pin beside the checkpoint's pack, the parent's swap and the commit. It still reads the parent's head once more, and uploads the pack after the
pin. A reused name still lists and probes its incarnations in sequence, and so does an undelete. The index of live names is meant to replace that.

## Forks

| Option | Round trips | Result |
|---|---|---|
| Pin, confirm, create (0.3.0) | 4 | Cannot tell a lost head from an interrupted fork |
| Pending pins (0.4.0) | 7 | The bugs above |
| Reservation and pin at once | 4 | A crash can leave a pin without a head again, and the parent's read still precedes the pin |
| Read, reserve with the parent in the head, pin, confirm, commit | 5 | Simplest. But `fsck` of 0.4.0 reports the missing pin of each such reservation |
| A published base whose forks need no pin | 1 | Not built: most images have few forks, so the ordinary path comes first |
| **An empty reservation beside the parent's read** | **4** | Chosen |

The empty reservation is exactly the head of an import, so 0.4.0 already treats it correctly: it lists no disk, cancels it after the grace period or for
another request, and keeps a pin whose owner it is. One protocol therefore serves before and after `finalize`. The model lets anybody cancel a reservation at any
time and transfer packs to one, as 0.4.0 does.

Its costs:

- A fork of a missing source leaves a tombstone, once for each name.
- The reservation can take the key of a lost tombstone while a later incarnation is live. A reader therefore no longer trusts a first incarnation
  that is `Creating`, and lists the name.
- A cancelled reservation does not know its pin, which stays until GC next examines the pins of that snapshot.

Equal requests on two hosts cancel each other's reservations. Letting the second adopt the first one's disk id would be wait-free, but one id could then own pins
on two snapshots, and a request could no longer delete its own pin. The loser instead waits 0.25 to 0.5 s, and twice as long each time. Eight hosts at 1 to 3 s per request all succeed. They also do without the delay, so
no test shows that it is needed; it is there for latencies that do not vary.

A fork of the current content used a named snapshot with an expiry, and a clean-up that followed the parent to its next host. It now does what an export does: it pins a
snapshot id first, and then adds that snapshot already marked. That is one swap of the parent instead of two, and nothing to clean up.

## Undeletes

| Option | Result |
|---|---|
| Reserve with a new id, name it in the source, commit, reduce the source | One code path with 0.4.0's, but 4 PUTs, and two heads hold the disk in between. Damage to the second still strands an intact first one, which is K157 |
| **Reserve with a copy, make the source a redirect, commit** | 3 PUTs. Exactly one head is the disk's at any time, and the source alone decides which. Chosen |

**Wrong guess:** that 0.4.0 would tolerate this reservation as it does a fork's. It cancels one by making it a tombstone with the same id, and its GC then deletes the
retained disk's packs. With a new id, it takes the reservation for an unrelated disk, clears the source's destination and may purge it while the commit lands. An id with the prefix of a
replacement tombstone stops that, but lets its purge succeed on a disk that then becomes live. So until `finalize`, an undelete writes 0.4.0's claim instead. The code that decides
a claim has to stay for stored ones anyway, and the model checks both kinds at once.

Between the link and the commit, the disk would be in neither `list` nor `list-deleted`. Whoever resolves the new name therefore commits a linked reservation.

## What the model found

With the loss of a head in the `undelete` model, the claim has a counterexample and the reservation has none, as long as a reservation whose source is lost is left undecided.
Two first failures were the properties' fault: a successor's pin is rightly released once its ancestors have no packs, and restoring a lost redirect means nothing once the
disk has moved back to that key. `ConfirmOnlyLiveHead` now has a counterexample only with claims.

## What remains

- GC no longer releases the pin of a fork that 0.4.0 did not finish, since it looks like a lost head. `fsck` reports it after `finalize`, and `fsck --release-pin` frees it.
- Until `finalize`, a collector of 0.4.0 keeps K296 for the forks that 0.4.0 left pending, and an interrupted claim keeps K157, now without the markers that narrowed it.
- A `delete` on a host of 0.4.0 cancels a fork's reservation and succeeds. The fork then starts again.

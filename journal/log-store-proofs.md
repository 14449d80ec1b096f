# What a log store must prove

## Problem

A takeover counted a log store if it had an empty marker object, and gave a third store 200 ms. Three faults lost
acknowledged flushes without an error, each with at most one zone damaged:

- Two servers returned at each other's addresses. Both had markers, and neither had the lanes that were asked of it, so
  the wake succeeded without 200 of 200 flushes.
- A bucket that is emptied object by object has a time in which its slots are gone and its marker is not. If the other
  copy's zone was 300 ms away, the takeover left it out.
- With `--no-lease`, a write counted if the marker was there afterwards, although the seals might not be.

The model had only one kind of loss, of everything at once.

## The limit

A flush is in stores A and B, and C never saw it. If A loses it and B is silent, nothing that a recoverer can read differs
from a history without that flush. So no protocol with two copies detects every loss beside a silent store. The aim became
to lose nothing with one faulty store, and to make the undetectable set as small as is free.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| When to leave a store out | After 5 s without any answer to the takeover's own requests | A fixed time after the quorum: it measures slowness. Polling the marker: a store that serves GETs and refuses PUTs would block for ever |
| Evidence of completeness | The end of every lane, in each heartbeat and each commit object: about 40 to 110 bytes | Heartbeats alone: the loss of any of the 12 newest slots would be silent. With ends in commits, only a suffix in time is. A third copy of everything: half as much cost again |
| Remembering an incomplete store | The recoverer stores the ends that it saw in the descriptor | Storing the verdict: a listing that went to the wrong server, or objects that are restored later, would leave intact disks unwakeable |
| Swapped addresses | Follow the marker's index, and read a group's lanes wherever they are | Refusing: a host that runs through a swap opens a new group under the new addresses, after which no assignment satisfies both groups. Commits also land in the wrong bucket until the next marker check |
| Records of an incomplete store | Not used, though its ends are | Using them: every further deletion restarts the takeover |
| `--no-lease` | Read the descriptor in the main bucket after the quorum | Any evidence in the zone itself, which the model refutes. Reading the descriptor beside the PUTs: a whole takeover fits between the two |
| Aliases | Create one key through all addresses at start; markers with different bodies exclude the rest | Comparing names or resolved addresses: proxies defeat both |

## Cost

A takeover of a host whose zone is down with it takes up to 5 s longer. A zone that failed earlier has left the group, and
costs nothing. Each store gets 36 listings instead of 12, twice. With `--no-lease`, a flush waits for a GET from the main
bucket instead of one from the zone.

## Model

Seven rules were added, each with a counterexample. With all three buckets, any loss, backups and a silent zone at once,
the checker passed 2 GB without finishing, so the scenarios are split: 756,000 states for gradual loss, 540,000 with a
silent zone, 170,000 and 96,000 for old content, and 43,000 for misrouted commits. Once `--no-lease` read the descriptor,
`KeepZonalSeals` and `RaiseZonalFloorsOnlyWhileActive` had counterexamples only with a lease. A misrouted PUT meets no
seal, so reading all three stores no longer excuses the wait for the lease there; the engine always waited.

## Found afterwards

- Silence was measured from a store's last answer, so a recoverer that had been cut off from all stores dropped the third
  as soon as two answered. It is now measured from the others' answers.
- The simulator's swaps put slots of both members of a group in the third bucket, which has no marker. It is read too.
- A seal that vanished between a listing and its GET was sealed over, which passed for a lost record ever after.

Campaigns of 40 s with `--zone-loss gradual`, `swap` and `permanent` checked 17,329, 9,798 and 8,007 flushes, and found no
violation.

## The tests without their rules

After [K2](bugs/k02-silent-zone-hides-loss.md), which also lifted the limit above, each rule was removed from the engine
behind an environment variable. The tests of all seven failed: `ReadDescriptorWithoutLease`, `CheckStoreIdentity`,
`ReadEveryAnsweringStore`, `ReadMisroutedSlots`, `CheckPublishedEnds`, `CheckWitnessedEnds` and `CheckSealsAfterLease`. So
did those of `SealLanesInEveryStore`, `ValidateZonalWrite`, `CheckMarkersAfterLease`, `SealZonalQuorum`,
`RefuseMissingZonalSlot` and the two rules of the `mirror` model. Two others passed:

| Rule | Why its test passed | Repair |
|---|---|---|
| `WaitForHeartbeatLease` | Its flush came before the end of the commit lease | The rule now names `recovers_a_flush_that_replaced_a_deleted_seal`, which fails |
| `SweepOnlyDroppedGroups` | The recoverer had replaced the deleted seals by the time of the comparison | The test also compares them at once |

The simulator had a fault for [K26](bugs/k26-holder-deletes-seals.md), but with the fix removed none of 2,500 seeds found it.
The fault dropped listings, so their retry rarely came between the seals and the heartbeat's response, and it dropped the
recoverer's too. It now holds only the holder's listings, and releases them once the takeover has begun. Five of 1,500
seeds then report the deleted seal.

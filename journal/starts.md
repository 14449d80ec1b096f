# Starts: from a fork or a wake to the first read

## Problem

`bench start` runs 30 sandboxes per second on a host that has read none of their bases. After the [reservations](reservations.md),
a fork, its wake and the first read still took 0.93 s at the median and 2.6 s at p99, against a target of 0.45 and 0.8. Three causes:

1. **Round trips.** A PUT takes 110 ms on the standard store, and a start waited for four, three of them beside a LIST or a GET.
2. **The hedging budget.** 150 further GETs per second are five for each start, which has about ten reads. They were hardly hedged.
3. **Wake admission.** A host counts as busy from three commits per second, and then loaded four indexes at a time. At two unhedged
   round trips each, that admits about 18 wakes per second. The queue grew until every read ran into its timeout of 1 to 2 s.

## The minimum

The rules order a fork as reservation, pin, confirmation, commit. None was changed, so the model is unchanged. Everything else can overlap.

| Sequential round trips; LISTs | 0.4.0 | Before | Now | What remains |
|---|---|---|---|---|
| Fork of a snapshot | 7; 4 | 4; 1 | 4; 0 | |
| Its wake and first read, on that host | 3 + 1 to 3 | 2 + 2 | 1 | The swap |
| Both, with `--wake` | | 4 + 2; 1 | 4; 0 | |
| Snapshot of a running disk | 3 | 3 | 2 | The pack, the swap |
| Fork of a running disk | 12; 4 | 6; 1 | 4; 0 | |
| Wake on another host, and first read | 4 | 4 | 4 | The head, a directory, a page, a frame |
| Sleep | 2 | 2 | 2 | The pack, the swap |
| Fork to a reused name | 9; 6 | 9; 3 | 7; 1 | Learning that it is reused, the listing, the last tombstone |
| Undelete to the same name | 15; 6 | 15; 6 | 6; 1 | The index entry between the reservation and the link |

A reused name could take 5 only with a LIST for every name, and with a reservation beyond a head that may still be live, which would hide it.

## Hedging a conditional PUT

Copies of a commit go to different keys, so the fastest response counts. Copies of a swap share a key: the one that *takes effect* first
succeeds, and the others are refused. `dev-store` applies a request at a random moment of its latency, so the winner is often not the first to
answer. Means in ms, from 40,000 draws of that model:

| Copies | Fastest response | The winner's | The winner's, or a read after the first refusal | A fork's p50 with that |
|---|---|---|---|---|
| 1 | 110 | 110 | 110 | 385 |
| 2 | 80 | 92 | 88 | 320 |
| **3** | 65 | 86 | 78 | 291 |
| 4 | 56 | 83 | 71 | 274 |
| 6 | 46 | 80 | 65 | 255 |

The read is the one that already decides a refused write. On S3 and MinIO, whose ETag is the body's MD5, it proves no durability, and the
winner's response counts. If those stores apply a write near its end, that is also the fastest; this was not measured.

Rejected on paper:

| Option | Why not |
|---|---|
| A copy only after a delay | The first PUT has then mostly taken effect, so the copy is refused |
| Confirming after the pin's first refusal: 11 ms | A 409 does not show that the pin exists |
| An unconditional pin: 13 ms | MinIO omits a key from listings while it is being overwritten |
| The pin beside the reservation: about 40 ms | Gives up `ReserveBeforePin`: a crash leaks a snapshot for ever |
| No confirmation within a time limit: 46 ms | A stopped clock would lose data |

Copies are sent only if the last PUTs show a spread, so a fast or steady store pays nothing, and never while the store throttles.
The refused copies count as latency samples. Otherwise the upload scheduler would take the winners' 78 ms for the idle latency.

## One hot base

Each fork reads its base's head twice and writes a pin under one prefix. With six and three copies, 1,000 forks per second would send 12,000
GETs and 3,000 PUTs to prefixes that take 5,500 and 3,500. Waiting for 503s would throttle guests too. Each host therefore takes its share,
by the number of hosts, of 2,000 further GETs and 1,000 further PUTs per second for each directory. A hot base is then hedged less, and never
throttled by copies. A cached head of the parent would save only the first read, which the reservation hides anyway.

## No LIST for a new name

The LIST showed that the absent first incarnation is not a lost tombstone before a live disk. Now each later incarnation has the marker of
incarnation 1 before its first swap, and a creation reads that marker and that head. The finalization swaps every head, so this holds
from then on; before it, the LIST stays. **The price:** a disk is hidden if its first two tombstones *and* that marker are all lost. Every other
lookup still lists the name.

## A wake without a read

A host keeps the version that it wrote for 3 s, and swaps it directly; a conflict falls back to the read. The first choice, 10 s, made a
test of stops fail: if a partition of the store falls silent in that time, the wake has an undecided swap, which a stop waits for, instead of a
read, which it abandons. That remains for those 3 s.

A plain fork also writes the wake's index entry and loads the first index pages, since most forks are woken at once on the same host. Where
they are not, that wastes a PUT, a DELETE and a few GETs.

With `--on`, the selected host now runs the whole fork. If it creates the fork and then cannot serve it, the next host reports `already_existed`.

## Trying to break the reservations

`reservation_races.rs` stops each kind of fork and undelete at each of its requests: before it, after its effect, or for ever. Another host
then purges, restores, undeletes, replaces snapshots, takes the name or repeats the request, and collects. Neither that nor reading the code found a
fault in the protocol. The model still has no fork with several pins; that test has one.

## Results

`wakedisk bench start --duration 15s`, on the standard store, with every read verified. Cells are p50 / p99 in ms. *Now* is the range of three runs on
an otherwise idle machine of 32 cores, with twelve cases at once. The other columns are single runs on a loaded machine, except 0.4.0's first row.

| Case | 0.4.0 | Before | Credit for GETs alone | And hedged PUTs | Now | Target | PUTs, GETs: before; now |
|---|---|---|---|---|---|---|---|
| `fork` | 1,257-1,268 / 2,986-3,175 | 926 / 2,600 | 651 / 911 | 552 / 800 | 407-408 / 611-635 | 450 / 800 | 11, 18; 29, 70 |
| `--bases chain` | | 914 / 2,653 | | | 417-421 / 619-638 | | 11, 21; 29, 74 |
| `--bases hot` | | 646 / 915 | | | 376-382 / 580-623 | | 10, 11; 29, 44 |
| `fork-with-wake` | | 691 / 2,351 | 482 / 705 | 424 / 677 | **311-314** / 474-503 | 300 / 600 | 10, 17; 26, 67 |
| The same with four copies | | | | | 298-299 / 458-468 | | 31, 75 |
| `snapshot` | 1,375 / 1,797 | 963 / 1,267 | 846 / 1,104 | 667 / 932 | 520-531 / 746-850 | 600 / 1,000 | 14, 14; 35, 47 |
| `move` | 1,789 / 2,443 | 1,791 / 2,456 | | 230 / 395 | 235-244 / 402-410 | 300 / 1,000 | 9, 16; 19, 55 |
| `fork-on-auto`, one host | | 1,132 / 3,049 | | | 361-366 / 551-556 | | 11, 20; 26, 73 |
| `current-content` | | 644 / 940 | | | 335-353 / 541-578 | | 13, 12; 34, 35 |
| `reused-name` | | 1,748 / 3,588 | | | 691-713 / 946-980 | | 13, 24; 34, 96 |
| `undelete` | | 2,265 / 4,031 | | | 758-763 / 1,041-1,047 | | 12, 27; 34, 74 |

The requests are those of a whole lifetime; *now* also has those of the indexes and of GC's queue. A lifetime has one LIST, which is GC's, or two to four
with a snapshot or an undelete. The overlapped steps were measured only together: 144 ms in `fork` and 111 ms with the wake. Hedged PUTs
took a sleep from 225 to 145 ms. By themselves they doubled the PUTs, from 10.5 to 22.5, which with 46 more GETs is about $80 for a million lifetimes.
`--write-hedge-count 1` saves three quarters of that, and adds 60 to 180 ms.

A fork with its wake **misses** its median by 4%. Its roofline with three copies is the 291 ms above, to which the wait for the index entry, the
export and the connection add. A fourth copy just reaches the target, but 14 ms did not seem worth five more PUTs.

My guess that admission would need a redesign was wrong for small disks: once the index loads were hedged, four at a time sufficed. The
weights by size were added for margin, and their gain was not isolated. Not measured: large bases, the file protocol, and one base on many hosts,
for which only a test counts the copies.

Hedging had a cost that I had dismissed: a slow copy can recreate the pack, pin or index entry of a fork that has been purged meanwhile. A request that timed
out always could, but now the operation does not wait for it. The host therefore enqueues each such key for GC.

## The cost of a lifetime

At 1,000 lifetimes a second, the requests matter more than the last milliseconds. These are those of `create --from --wake`, a write, a flush, a sleep and a purge.

| Step | Round trips; the minimum under the rules | PUTs without copies | Before | Now |
|---|---|---|---|---|
| Reservation, pin, confirmation, commit | 4; 4 | 3 | 9 | 9 |
| Entries in `live/` and `held/` | overlapped | 2 | 4 | 4 |
| The flush, which busy guests share | 1; 1 | 1 | up to 4 | up to 4 |
| Sleep: the pack, the swap | 2; 2 | 2 | 6 | 2 |
| Purge: the head, the entry in `deleted/`, the swap beside GC's entry | 3; 2 with a remembered head | 3 | 3 | 3 |
| Final tombstone | | 1 | 1 | 1 |
| Measured | | | 26 | 21.8 |

| Change | Gain | Cost |
|---|---|---|
| One copy of a plain sleep's PUTs, for which no guest waits | 4 PUTs | The sleep takes 225 ms instead of 145, as before hedging |
| Twelve GETs for the confirmation instead of six | p50 from 311-314 to 303-310 ms | 6 GETs, the price of half a PUT |
| A host with fewer than eight samples hedges if they are slow | A wake on a new host reads after 215 and 224 ms instead of 290; 0.4.0 took 219 and 208 | A few copies on a steady store |
| Copies of the queue entry of a restore | With log stores, 155 and 152 ms; 0.4.0 took 140 and 164 | 2 PUTs for each restore |

The wake had become slower because its swap awaits the entry in `held/`, and that benchmark uses new hosts, which did not hedge yet. A restore awaits its entry in GC's queue,
and so took the slower of two PUTs. All four changes were measured together, in two runs, but each shows in another figure.

The median still misses 300 ms, against a roofline of about 280. Polling a key before any copy has answered would gain more on `dev-store`, which applies a request at a
random moment of its latency. Nothing suggests that S3 does, so it was not built. The GETs stay at 71, mostly copies: the index and the first frame are three
dependent reads that must end before the commit does. With one base on eight hosts they are 37, and nothing was throttled.

Even without copies, a lifetime has 12 PUTs and 6 deleted keys. 1,000 a second therefore exceed the standard store's 14,000 writes, and need more partitions.

## The sleep's copies, and a fourth for the creation

Saving the sleep's copies was wrong: no guest waits for a sleep, but its user does. They are back, and the special case is gone. The median of a fork with its wake was then simulated, with 30,000 draws of `dev-store`'s model:

| Copies of the reservation, pin, commit and entry; GETs for each after a refusal | p50 | Further PUTs |
|---|---|---|
| 3, 3, 3, 3; 2 | 283 | |
| 3, 3, 3, 3; 4 | 276 | 0, but nothing on a store whose ETag is an MD5 |
| 4, 3, 3, 3; 2 | 278 | 1 |
| **4, 4, 4, 3; 2** | **265** | 3 |
| 4, 4, 4, 4; 2 | 262 | 4 |

| Change | Before | After | PUTs of a lifetime |
|---|---|---|---|
| Three copies of a sleep's pack and swap | 225 | 147 to 153 | 4 more |
| A fourth copy of the creation's three PUTs | 303 to 310 | 293 to 302; 306 as a file | 3 more |

The median is thus **at** its target of 300 ms, not safely below it: the sampling error of 450 starts is about 5 ms, and beside three listings of two million names it was 325 to 348. That run took 439 ms for `fork`, 586 for `snapshot`, 306 for `move` and 167 for the sleep. The 30 ms above the roofline of 265 were not divided
further. They include the API request, the export, the guest's connection and the store's own lateness. A lifetime now has 28.8 PUTs; copies stop while the store throttles.

**A second LIST.** `bench start` counts 5 s of GC, and so missed the LIST with which each host that has cached a purged disk learned, a minute later, which packs remain. `bench churn` showed 1.4 to 1.7 LISTs for a lifetime, with
a quarter of the sandboxes moved and a tenth retained. A purge notice now says that nothing remains. Without moves and retention, a lifetime then had 0.99 and 1.04, including the hosts' polls. A snapshot adds one.

**Chains.** With `--bases chain`, the sleep took 0.9 and 4.9 s, against 233 ms with 0.4.0. Every fork there is of the fourth generation, whose sleep [waits for a check](bugs/k23-short-lived-fork-chains.md) of its ancestors' packs, and at 30 a second those
checks exceeded `--gc-rate`. The check is now exempt from that limit. That was not timed again. A lifetime there took 5.5 to 8.7 LISTs, which **misses** the target of one for every fourth generation: a manifest does not have the sizes of its packs.

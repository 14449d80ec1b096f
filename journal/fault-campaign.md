# Fault campaign

The model and the simulator cannot show what real sockets, processes, kernels and networks do. `wakedisk bench faults`
checks the promises from the outside, with only the HTTP API and NBD. It was written from the promises and the
documentation, independently of the engine.

## What is promised, and how it is checked

| Promise | Check |
|---|---|
| 1, 5. An acknowledged flush survives its host; no false success while the store fails | `LostFlush`. Four wakes in five first read every block ever written, and a new host reads everything at the end |
| 2. One generation, nothing unwritten, no part of a flush | `MixedGeneration`, `UnwrittenData`. Blocks identify their disk, offset and write |
| 3. No flush succeeds after another host's wake returned | `ZombieFlush`; also that no two machines open one epoch |
| 4. The cache never changes a read | `StaleRead`, `UnwrittenData`, with corrupt, deleted, full and slow caches |
| Trimmed ranges read as zeros | Trims are writes of zeros in the history |
| `sleep` and SIGTERM make completed writes durable | Each session ends with an unflushed write. A sleep counts as a flush unless the disk may have been lost |
| A client is refused after SIGKILL, and continues after a graceful restart | Guests reconnect after every stop. A refusal after a graceful one needs another machine's call |
| Faults cost time, not errors; a sealed host's other guests only stall | Every error needs a stop of its host, or another machine's wake or sleep of that disk |
| Guests resume once faults stop | Every guest must commit and sleep within 90 s |
| GC deletes nothing live; snapshots do not change | The final read, a fork of each snapshot, and `fsck` of all data |
| Wall clocks do not matter | Clocks jump by up to 17 days |
| A request that timed out never affects a later guest, write, disk or snapshot; `not_found` or `already_exists` on its repetition means that it took effect | Operators compare every response, snapshot list and read with a sequential model |
| Restore, resize, delete and forks have their documented effect, and `sleep` ends the guest's session | The same model. After three sessions in ten, the guest stays connected through the `sleep`, and its next flush must fail |
| A snapshot has unflushed writes, unless the holder is taken over | An operator restores and reads it. The flushed content is accepted only if the host does not report the session's epoch afterwards |
| Peers that share a takeover only save time | The checks of promises 1 and 2, while peers are killed, paused or cut off within 200 ms of a share's arrival |
| Promise 3 within the commit lease of 0.5 s, and with `--no-lease` | `--race-percent`: one machine partitions its host, forces a wake on a peer, and flushes when that returns |
| Promise 5 with `--request-deadline` | A request may fail only after it has waited that long, and the checks of promises 1 and 2 still apply |
| All of these on vhost-user-blk and block devices; a block device continues through a restart, and fails after a crash | `--protocols` |
| A new release opens and recovers what an old one stored; guests that reconnect continue through the upgrade | `--previous-binary` |
| A host on a copy of the bucket, or on a wrong one, cannot affect the original | `--stray-host-interval`. Its actions are not recorded, so any effect is a violation or an unexplained error |
| A host and one zone can be lost together; a zone that has lost anything does not count | `--zone-loss`, in five forms |

The campaign does not cover the following:

| Not covered | Covered by |
|---|---|
| FUA, partial blocks, any store but `dev-store` | Guest, protocol and end-to-end tests, and [a second client](#a-second-client); MinIO is the only other store |
| Block devices on separate machines, whose kernels had no NBD driver; the page cache above a block device | Small campaigns in an emulated guest, with `O_DIRECT`; the guest tests |
| Clock *rates* | The simulator |
| Import, export, `limit`, `drain` and `accept-checkpoint`; two operators on one disk; clients without a deadline, or that give up early | The simulator, engine tests and the `late_requests` tests; the second client imports, exports and drains |
| The death of either process during an upgrade in place | The `handover` tests |
| With two releases: operators, proxy faults, and the errors and sleeps of guests on the old hosts | The `upgrade` tests cover requests between releases. The old releases lose flushes behind a faulty proxy |
| A host of another store at a holder's address | The `peer_binding` tests |
| Defragmentation, which needs far more packs than these disks have | Engine tests |
| That `fsck` finds a damaged commit log. It runs once, after the last fault | Engine tests |
| Damaged packs, records and heads; `--memory-limit` as a bound; full disks | Engine tests, the memory tests and the benchmarks on aged disks |
| A damaged header of a commit object | The simulator checks that no wrong data is read, but not that a restored object unblocks the wakes |
| Durations, such as the time to a wake after a crash or the stall after a seal. Progress is required only after the last fault | Benchmarks measure takeovers |
| A host refuses a store that ignores `If-None-Match` or `If-Match` | The store's `probe` tests |

## Design

| Problem | Rejected | Chosen |
|---|---|---|
| The history must hold every write, even of a destroyed machine | Periodic uploads lose the last writes, which the checker then reports as unwritten data | A request waits until the recorder has acknowledged its entry. Entries go in batches, 1 ms apart |
| Promise 3 compares events on two machines | Wall clocks, which the campaign changes. Lamport times, since the checker reads a lower time as "happened before" | Each batch carries the local time at which the previous acknowledgement arrived. A flush that starts after the acknowledgement of a batch behind the wake in the record follows that wake |
| Forced wakes come before automatic recovery, which then never runs | | Nobody forces a wake in every third period of 30 s |

The audit of `wakedisk-workload`'s checker found no unsound rule, but three things that its user must supply: a mark
for takeovers on other machines, a possible cut at each graceful restart, and a condition on sleeps, because `sleep`
also succeeds on a disk that the host has lost.

The default `--inline-limit` rose from 4M to 16M, which would have kept the workload's 5 MiB writes out of packs. The
campaign therefore starts its hosts with `--inline-limit=4M`. Its workload, and the paths that it reaches, are unchanged.
The runs with operators and with shares on one machine pass `--inline-limit=16M`, so that the default is exercised too.

Operators have disks of their own, because a restore or deletion would break the history of a shared one. Each repeats a
request until it has a definite answer, so its model never holds more than one uncertain step. It checks each response
at once, and the record keeps its requests for diagnosis. If its machine loses power, only `fsck` checks its disk.

A host's relay recognizes the request for a share, and the extra fault fills the pause between two of the seed's faults.
The seed's sequence therefore stays the same. `repacked_share_count` sums the hosts' `repacked_shares_total`.

A later audit found two rules that accept more than they need to:

- The record never marks a host as killed, so a disk may show *all* its completed writes after a crash, flushed or not.
  That is still one point in the write order, but the rule that only a flush cuts a generation is not checked there.
- A call that timed out or never ended explains every later error on its disk. The report now counts the errors that
  depend on a failed or unfinished call from before the wake: 7 of 4,837 in G and 4 of 4,394 in H. In all 11 histories,
  another machine's forced wake had no response yet when the guest's wake returned. [K138](bugs/k138-old-calls-excuse-errors.md) bounds this rule.

## Does it find bugs?

Hosts with one deliberate defect each; 4 hosts, 2 minutes, about 70 faults. The same build without a defect passed.

| Defect | Result |
|---|---|
| A flush succeeds after 1 s, durable or not | 250 violations, `LostFlush` |
| Recovery drops one block of the last record | 153, `MixedGeneration` and `LostFlush` |
| Re-attachment ignores the attachment id | 906, `ZombieFlush` and `LostFlush`; a changed snapshot |
| The cache ignores its checksums | 665, `UnwrittenData` and `StaleRead` |
| GC ignores the watermark | Disks cannot be read back; `fsck` problems |
| No re-attachment | 50 unexplained guest errors |
| An empty flush skips the ownership check | **Missed** at first; then 1 `ZombieFlush` |
| Recovery does not wait for the lease | **Missed** in three runs; then 2 `ZombieFlush` in 4 minutes with the churn settings below |

The first defect was planted again at 30150db: 35 faults in 90 s gave 393 violations, including `LostFlush` and
`ZombieFlush`.

The released build fails the run with operators within 2 minutes: 76 faults and 6,057 timeouts gave 28 problems. In 9 a
disk had vanished, in 13 the snapshots differed, in 3 the content or size was wrong, in 1 a guest was disconnected, and
in 2 a guest flushed after a `sleep`. The same run at 465e58a, with request deadlines, had only the last kind.

The wrong guess was that partitions from the store make zombies. A forced wake first asks the holder to sleep the
disk, and that disconnects the guest. Only a host that is cut off from *both* its peers and the store keeps serving,
so `isolation` was added, and a fifth of the guests send only empty flushes. The lease's window is about a second
wide and also needs frequent wakes and a fast store. The campaign is weakest at that rule.

## Runs

No run had a violation, a panic or an `fsck` problem. **Six runs failed**; [Findings](#findings) has their causes.
None was repeated at its commit. A zombie flush is one issued after
another machine's wake had returned, including those to a dead host; none succeeded.

| Run | Commit | Hosts, disks | Minutes | Faults | Acknowledged flushes (empty) | Zombie flushes | Blocks read | Snapshots |
|---|---|---|---|---|---|---|---|---|
| One machine, before GC, two runs | 3a827f8 | 4, 128 | 1 + 6 | 224 | 607,618 (71,341) | 2,990 | 1.4 M | |
| One machine, two runs | 85ce9eb, 0839c3a | 4, 128 | 5 + 5 | 335 | 626,437 (95,917) | 3,118 | 1.6 M | 46 |
| One machine, small limits | 0839c3a | 4, 64 | 5 | 174 | 318,146 (37,558) | 1,549 | 0.6 M | 18 |
| One machine, churn | 0839c3a | 4, 80 | 4 | 108 | 511,557 (57,062) | 4,453 | 2.0 M | 85 |
| One machine | 754ed2b | 4, 128 | 5 | 166 | 340,209 (54,339) | 1,441 | 0.7 M | 17 |
| One machine, small limits | 754ed2b | 4, 64 | 5 | 182 | 418,685 (48,168) | 1,158 | 0.7 M | 13 |
| One machine, churn | 754ed2b | 4, 80 | 4 | 126 | 702,945 (74,288) | 3,993 | 2.0 M | 100 |
| One machine | 0a00115 | 4, 128 | 5 | 177 | 428,690 (57,827) | 1,380 | 0.9 M | 15 |
| One machine, small limits: **failed** | 0a00115 | 4, 64 | 5 | 181 | 405,472 (47,337) | 1,249 | 0.7 M | 14 |
| One machine, churn | 0a00115 | 4, 80 | 4 | 129 | 679,693 (72,287) | 4,211 | 2.1 M | 98 |
| One machine, operators: **failed** | 465e58a | 5, 48 | 2 | 84 | 44,391 (6,440) | 153 | 0.1 M | 4 |
| One machine, operators | e5026be | 5, 48 | 3 | 128 | 81,097 (10,517) | 233 | 0.2 M | 2 |
| One machine, small limits | e5026be | 4, 64 | 5 | 181 | 394,171 (46,087) | 979 | 0.7 M | 17 |
| One machine, shares | 2a7e38c | 6, 128 | 5 | 217 | 500,667 (71,209) | 1,500 | 0.9 M | 19 |
| One machine, operators | 2a7e38c | 5, 48 | 5 | 209 | 127,563 (17,745) | 321 | 0.3 M | 8 |
| One machine | 95163ce | 4, 128 | 5 | 179 | 503,876 (69,658) | 1,570 | 0.9 M | 28 |
| One machine, small limits | 95163ce | 4, 64 | 5 | 180 | 370,618 (44,992) | 1,289 | 0.6 M | 18 |
| One machine, churn | 95163ce | 4, 80 | 4 | 126 | 722,944 (76,028) | 3,937 | 2.1 M | 98 |
| One machine, shares | 95163ce | 6, 128 | 5 | 227 | 423,806 (57,036) | 1,503 | 0.8 M | 21 |
| One machine, operators: **failed** | 95163ce | 5, 48 | 5 | 213 | 116,690 (15,719) | 202 | 0.3 M | 5 |
| One machine, operators | dd8d0da | 5, 48 | 5 | 212 | 115,700 (17,906) | 291 | 0.3 M | 6 |
| One machine | 38fa19b | 4, 128 | 5 | 177 | 482,959 (66,502) | 1,311 | 0.9 M | 23 |
| One machine, small limits | 38fa19b | 4, 64 | 5 | 178 | 393,153 (46,059) | 895 | 0.7 M | 15 |
| One machine, churn | 38fa19b | 4, 80 | 4 | 126 | 733,201 (76,947) | 3,453 | 2.1 M | 91 |
| One machine, shares | 38fa19b | 6, 128 | 5 | 226 | 456,771 (62,963) | 1,456 | 0.9 M | 13 |
| One machine, operators | 38fa19b | 5, 48 | 5 | 216 | 118,534 (16,125) | 493 | 0.3 M | 4 |
| One machine, throttled | 30150db | 4, 600 | 4 | 98 | 1,030,499 (180,776) | 5,451 | 2.6 M | 68 |
| One machine, four runs | e70517d | | 19 | 702 | 1,255,453 (157,285) | 3,806 | 3.1 M | 99 |
| One machine, two runs | 6f96c04 | | 9 | 274 | 1,630,158 (262,881) | 9,033 | 3.7 M | 107 |
| One machine, all six runs | d02435d | | 28 | 1,028 | 2,848,334 (419,201) | 13,285 | 6.7 M | 208 |
| One machine, all six runs | 90ad825 | | 28 | 1,020 | 2,534,179 (379,148) | 12,626 | 6.5 M | 204 |
| 12 machines, A | 54395c6 | 8, 1,200 | 13 | 538 | 9,778,752 (1,196,307) | 67,219 | 21.1 M | 425 |
| 12 machines, B | 0839c3a | 8, 1,500 | 12 | 495 | 9,990,697 (1,644,206) | 83,460 | 22.6 M | 534 |
| 12 machines, C | 754ed2b | 8, 1,500 | 13 | 510 | 9,923,786 (1,635,814) | 59,490 | 22.2 M | 568 |
| 12 machines, D | 0a00115 | 8, 1,500 | 13 | 504 | 10,300,642 (1,691,126) | 57,230 | 22.6 M | 560 |
| 12 machines, E: **failed** | 95163ce | 8, 1,500 | 15 | 607 | 11,979,978 (1,962,640) | 61,369 | 26.0 M | 669 |
| 12 machines, F: **failed** | 38fa19b | 8, 1,500 | 15 | 593 | 11,510,916 (1,877,336) | 75,671 | 25.4 M | 622 |
| 12 machines, F's settings | b6c4762 | 8, 1,500 | 15 | 601 | 11,051,007 | 73,299 | | |
| 12 machines, G: **failed** | d02435d | 8, 1,500 | 15 | 665 | 11,717,522 (1,925,140) | 78,568 | 26.7 M | 657 |
| 12 machines, H | 90ad825 | 8, 1,500 | 15 | 644 | 10,677,248 (1,809,181) | 73,678 | 25.6 M | 631 |

"Small limits" has 16 MiB of memory and of cache, 4 lanes, packs of 256 KiB, and checkpoints and GC every 2 s. "Churn"
has `--session-duration 2s --host-fault-interval 3s --latency 2ms..20ms`. A to D had 8 hosts of 4 cores, the standard
store on 3 shards, a recorder, and `--commit-size-target=192K --cache-size=512M --gc-interval=20s --gc-rate=1000`.
Their longest flushes took 56, 54, 54 and 52 s; single faults lasted up to 45 s, and overlapped.

The four runs at 754ed2b repeat those at 0839c3a, once each; C ran 40 s longer than B.
The goal was 500 faults and 10 million flushes. C is 0.8% short of the flushes; D has both. The four runs at 0a00115
repeat those at 754ed2b, once each, and D has the same machine faults as C.

E has the seed, limits and machine faults of D, runs 120 s longer, and adds `--operators 6 --share-fault-percent 10`.
Its machine faults began 130 s after the start, and its longest flush took 60 s. F repeats E, with machine faults
from 32 s on and a longest flush of 50 s. The two further runs on one machine
have `--host-fault-interval 8s --store-fault-interval 3s`, and hosts with `--commit-size-target=256K --cache-size=128M
--log-size-target=16M --inline-limit=16M`:

| Run | Options | Hosts' `--gc-interval` |
|---|---|---|
| Operators | `--seed 4 --hosts 5 --guests 6 --disks 48 --operators 24 --share-fault-percent 25` | 10s |
| Shares | `--seed 5 --hosts 6 --guests 16 --share-fault-percent 15` | 5s |

The scripts of A to F were not kept, so G has F's host arguments and kinds of machine faults in a new schedule. `record` ran
with `--seed 1 --duration 17m --store-fault-interval 4s`, and each `machine` with `--guests 150 --operators 6
--share-fault-percent 10` and a new seed after each power loss or replacement. The shards and the recorder had 8 cores each. The
machines started 2 minutes after the recorder, so about 30 store faults met no load. H repeats G after the fix of G's
problem, with the same schedule. Their longest flushes took 63 and 61 s.

From 30150db on, up to three runs on one machine shared 8 cores. Options that were not recorded were chosen anew, so
the counts do not compare with earlier ones:

| Run | Options |
|---|---|
| Standard | `--host-fault-interval 8s --store-fault-interval 3s` |
| Small limits | `--seed 2 --disks 64 --guests 12`, and after e70517d the same intervals |
| Churn | `--seed 3 --disks 80 --guests 16` |
| Throttled | `--seed 11 --disks 600 --guests 100 --operators 4 --write-rate 150 --read-rate 400` |

| At 38fa19b | F | Operators | Shares | Small limits |
|---|---|---|---|---|
| Shares that peers finished | 299 | 61 | 121 | 70 |
| Faults during a share | 35 | 16 | 18 | |
| Operators' requests that timed out or found no host | 15,674 | 14,190 | | |
| Deletions of disks and snapshots, and snapshot creations, whose repetition found them done | 348 | 219 | | |
| Successful deletions; restores; forks; resizes | 598; 1,182; 209; 392 | 347; 742; 139; 251 | | |
| Operators' verified reads | 3,242 | 2,068 | | |
| Snapshots that had to have an unflushed write; that were allowed not to | 460; 47 | 283; 28 | | |

| Fault | A | B | C | E | F | G | H |
|---|---|---|---|---|---|---|---|
| SIGKILL; SIGSTOP; partition, during a share | | | | 14; 6; 12 | 11; 8; 16 | 8; 9; 12 | 5; 7; 10 |
| SIGKILL, with the cache kept or deleted | 60 | 46 | 44 | 54 | 47 | 58 | 58 |
| SIGKILL during a recovery; during a GC pass | 15; 31 | 10; 26 | 13; 27 | 10; 29 | 11; 27 | 14; 30 | 14; 29 |
| SIGSTOP; during a recovery | 54; 11 | 49; 8 | 50; 11 | 52; 13 | 55; 14 | 58; 16 | 57; 9 |
| Graceful restart | 28 | 23 | 23 | 28 | 26 | 31 | 31 |
| Cache corrupted; deleted | 29; 28 | 23; 24 | 25; 24 | 24; 30 | 24; 30 | 28; 26 | 27; 26 |
| API unreachable for peers | 31 | 24 | 26 | 34 | 28 | 27 | 29 |
| Host cut off from peers and store | | 50 | 49 | 54 | 49 | 63 | 61 |
| Host's store requests dropped or refused; responses dropped | 47; 31 | 42; 29 | 45; 29 | 51; 34 | 51; 34 | 59; 40 | 58; 39 |
| Store outage | 15 | 15 | 15 | 17 | 17 | 20 | 20 |
| 500, 503, 409, error after a write, lost response | 78 | 70 | 73 | 85 | 85 | 100 | 99 |
| Late writes | 30 | 30 | 30 | 34 | 34 | 39 | 38 |
| *Machine:* power loss (after A, once of all 8 hosts) | 10 | 4 | 4 | 4 | 4 | 4 | 4 |
| *Machine:* destroyed | 2 | 2 | 2 | 2 | 2 | 2 | 2 |
| *Machine:* paused for 12 to 45 s (after A, once a store shard) | 3 | 4 | 4 | 4 | 4 | 4 | 4 |
| *Machine:* two-way; one-way network partition | 10; 10 | 4; 4 | 4; 4 | 4; 4 | 4; 4 | 4; 4 | 4; 4 |
| *Machine:* packet loss, duplication and reordering | 5 | 1 | 1 | 1 | 1 | 1 | 1 |
| *Machine:* clock jump (after A, of all 8 hosts) | 5 | 3 | 3 | 3 | 3 | 3 | 3 |
| *Machine:* cache disk full; slow | 2; 3 | 2; 2 | 2; 2 | 2; 2 | 2; 2 | 2; 2 | 2; 2 |
| 503 for 30% of requests while all hosts restart and wake their disks | | | | | | 1 | 1 |

At b6c4762, F and the five runs on one machine were repeated once each with the same settings, and all passed; the
five had 923 faults and 2,127,315 flushes. That does not show that the race of disk 548 recurred: only its test does. The
simulator's oracle now accepts `Fenced` from a normal wake, and the campaign's check is unchanged.

Three failures were the campaign's own. In E, a host lost a disk during a pause, and then exited with status 1 after
SIGTERM, as documented. A background task logged a warning after the final error, and the campaign looked for that error
in the last line only. It now takes the last `error:` line, and requires the status and no panic. E had no other problem.

Run A lacks the progress check, because the signal meant to start it killed the
machines' drivers; in B, all guests finished within 20 s. The 6-minute run reported a host that exited with status 1
after SIGTERM: it had lost two disks while it stopped, and that status is intended, so it is now counted instead.

## A second client

A Python script, which is not in the repository, covered what the campaign lacks. It has its own NBD and vhost-user-blk
clients and a byte-exact model of each disk, and calls the CLI. One guest per disk sends unaligned and FUA writes, trims
and reads, reconnects with requests in flight, exports while it writes, and imports the image as its next disk. Four hosts
on one machine are killed, paused, restarted, drained and killed during a drain, with corrupt caches and store faults. One
fault in 20 stops or drains three hosts at once while 20 to 60% of the requests get 503. It found the planted defect of a
flush that succeeds after 1 s: two wrong wakes in 39 faults.

| Three runs of 7 minutes at 90ad825 | Count |
|---|---|
| Faults; mass wakes among them | 526; 25 |
| Flushes over vhost-user-blk; over NBD; FUA writes | 86,346; 37,985; 4,397 |
| Wakes whose whole disk was compared | 6,834 |
| Exports compared, awake; asleep; imports | 1,614; 881; 857 |
| Reconnections after a graceful restart, over vhost-user-blk; NBD | 355; 200 |
| Zombie flushes (none succeeded); those that got an I/O error instead of a closed socket | 2,354; 274 |
| Disks whose unflushed writes a `drain` kept; lost | 450; 0 |
| The same for `sleep`. Each loss came with a takeover of the holder, as documented | 2,284; 6 |

No read or image was wrong. Two runs had small limits, `--no-lease` and `--gc-grace-period=5s`. One of those also had
`--gc-reattach-timeout=5s`. The script reported five guest errors there, which that setting allows: their host returned
7.6 s after its recovery.

## Format 2 and log stores

Each round ran two clusters at once, one for each kind of log. A cluster had seven machines: a `dev-store`, a recorder
and five hosts of 4 cores. `record` ran with `--seed 1 --disks 500`, and each `machine` with `--guests 75 --operators 6
--share-fault-percent 10` and a new seed after a power loss.

| Settings | Hosts | Machines |
|---|---|---|
| Normal | `--cache-size=512M --gc-interval=20s --gc-rate=1000` | |
| Small | `--cache-size=16M --memory-limit=64M --pack-size=256K --log-size-target=16M --gc-interval=2s --gc-rate=1000 --no-lease` | `--session-duration 8s --host-fault-interval 6s` |

The counts leave out the machine faults: a power loss of one host and one of all five, a partition and a pause of 20 s,
and a one-way partition of 16 s. At 550a39a and 8b2ac2b, the single host was destroyed and replaced instead, and all hosts' clocks
jumped by 1 to 9 days and back. At 550a39a, the faults of the store and zones ended a minute early.

| Commit | Settings | Log | Minutes | Faults | Acknowledged flushes (empty) | Zombie flushes | Blocks read | Snapshots | Longest flush | Result |
|---|---|---|---|---|---|---|---|---|---|---|
| 435fe63 | Normal | Standard | 4 | 105 | 1,179,411 (186,863) | 6,516 | 2.9 M | 67 | 29 s | Passed |
| 435fe63 | Normal | Zonal | 4 | 127 | 2,402,452 (300,203) | 3,894 | 3.8 M | 69 | 25 s | Passed |
| 435fe63 | Small | Standard | 4 | 135 | 669,718 (84,155) | 10,826 | 4.1 M | 155 | 34 s | Passed |
| 435fe63 | Small | Zonal | 4 | 167 | 816,343 (92,839) | 5,519 | 4.0 M | 141 | 26 s | Passed |
| 550a39a | Normal | Standard | 6 | 151 | 2,154,378 (334,171) | 6,821 | 4.5 M | 121 | 30 s | Passed |
| 550a39a | Normal | Zonal | 6 | 182 | 4,206,190 (502,351) | 5,408 | 5.7 M | 114 | 37 s | Passed |
| 8b2ac2b | Normal | Standard | 6 | 162 | 1,915,552 (299,022) | 8,338 | 4.3 M | 99 | 46 s | Passed |
| 8b2ac2b | Normal | Zonal | 6 | 200 | 3,139,211 (394,955) | 5,186 | 4.9 M | 104 | 34 s | Passed |
| b5766c2 | Normal | Standard | 4 | 112 | 1,278,244 (201,116) | 6,026 | 3.2 M | 64 | 28 s | Passed |
| b5766c2 | Normal | Zonal | 4 | 129 | 2,078,344 (266,291) | 3,172 | 3.6 M | 57 | 27 s | Passed |

A zonal run of 4 minutes emptied one zone 9 times, and had 4 outages of one zone, 4 of two, and 4 periods of throttling.
At 8b2ac2b those were 14, 7, 6 and 7. The same zone is emptied each time, and none returns with old content. These runs
did not expose the defects that 8b2ac2b and b5766c2 fix.

The campaign's workload misses much of format 2: its blocks never resemble each other, no disk has enough snapshots for a
page or enough extents to spill, and no wake has a content version. Fourteen processes of another Python client, which is
not in the repository, therefore used the same hosts through the CLI and `bench relay`, each with a byte-exact model. They
wrote near copies of recent blocks, FUA writes, and 78,000 extents in one flush; restored snapshots; replaced disks by forks
and purged the parents; undeleted; and woke with current and stale content versions. After each wake they compared the
whole disk, or a sample of 6,400 blocks if it spills. They found nothing.

| Run, in the order above | Wakes compared; after an error | Flushes of 78,000 extents | Snapshots compared; most on a disk | Forks | Undeletes | Versions accepted; refused |
|---|---|---|---|---|---|---|
| 1 | 283; 32 | 15 | 60; 100 | 83 | 29 | 99; 77 |
| 2 | 247; 39 | 13 | 33; 96 | 78 | 34 | 88; 69 |
| 3 | 199; 61 | 7 | 24; 53 | 49 | 16 | 59; 41 |
| 4 | 176; 52 | 6 | 25; 32 | 42 | 24 | 55; 37 |
| 5 | 320; 55 | 18 | 52; 100 | 96 | 52 | 105; 96 |
| 6 | 244; 48 | 19 | 26; 67 | 62 | 26 | 96; 80 |
| 7 | 372; 71 | 21 | 64; 137 | 98 | 46 | 138; 106 |
| 8 | 289; 50 | 16 | 46; 72 | 93 | 31 | 102; 85 |
| 9 | 290; 49 | 17 | 62; 60 | 65 | 36 | 114; 80 |
| 10 | 213; 48 | 8 | 30; 65 | 55 | 25 | 84; 57 |

As a negative control, a proxy in front of the store acknowledged each PUT of a log slot and discarded it. These runs of
one minute at 435fe63 had to fail, and did, with `LostFlush` and `ZombieFlush`:

| Control | Campaign's violations | Python client's |
|---|---|---|
| Standard | Did not start: the recorder came up before the proxy | |
| Zonal | 28,230 | **Missed**, with three kills of a host |
| Standard, with a kill of all hosts | 86,483 | 8 |
| Zonal, with a kill of all hosts | 49,518 | 3 |

At 435fe63, the final `fsck` took a minute for 1.3 to 1.6 GB, and 3 to 5 minutes for 0.9 GB with the small settings. It checked
one snapshot after another, and in one sample its GETs averaged 280 bytes. At 550a39a, which verifies data by pack, it
took 12 to 13 s for 2 GB. The small settings were not run again.

## Format 3: overload, proxies, lost zones and upgrades

The documents of 0.3.0 promise more than the campaign checked. These were added:

| Promise | Addition |
|---|---|
| The five promises hold under overload and with a silent partition | `--overload-interval`, `--bulk-percent` |
| No guest notices an upgrade in place | `--upgrade-percent`. An upgrade explains no error, and excuses no sleep |
| Only a flush cuts a generation, interim checkpoints included | The record marks kills, which closes the first gap of the audit above, unless a sleep, a forced wake or an upgrade may have cut one |

Each round ran five campaigns at once on 12 machines of 4 cores: three with the stores and recorders, and nine with 20 hosts.
One campaign had the standard log, 5 hosts with 220 guests each, and 1,500 disks. The others had log stores, one for each
`--zone-loss`, with 4 hosts of 110 guests and 600 disks (`permanent`: 3 and 450).

| Role | Options |
|---|---|
| `record` | `--store-fault-interval 8s --overload-interval 40s`; seeds 1 to 5, from round 2 on plus ten times the round |
| `machine` | `--operators 4 --share-fault-percent 10 --host-fault-interval 15s --bulk-percent 10 --upgrade-percent 20` |
| Hosts | `--cache-size=512M --gc-interval=20s --gc-rate=1000 --log-size-target=64M`; with `gradual` also `--inline-limit=32M --memory-limit=256M` |

| Round | Commit | Seconds | Faults | Acknowledged flushes | Zombie flushes | Result |
|---|---|---|---|---|---|---|
| 0, without the additions | An experimental build near f131216 | 150 | Not kept | 5,355,281 | 33,766 | **All five failed**: the operators expected an old error text. No violation |
| 1 | d1b56bd | 200 | 384 | 7,251,944 | 28,985 | **Three failed**, with the three defects below |
| 2, with one power loss | d1b56bd | 300 | 584 | 9,995,053 | 43,486 | Passed |
| 3 | 4931044, by mistake | 240 | | | | Aborted and not checked. It had round 0's operators and their failures |
| 4 | bebf618 | 370 | 675 | 10,588,957 | 41,064 | Passed |

Round 2 passed with all three defects still present, so round 4 does not show that they are fixed. Besides its counted
faults, two machines lost power, one had a link of 100 Mbit/s for about 50 s, and two had their clocks set 3 days ahead for 100 s.

| Round 4 | Standard | `erasure` | `gradual` | `swap` | `permanent` |
|---|---|---|---|---|---|
| Faults; upgrades among them | 137; 14 | 142; 9 | 140; 11 | 137; 8 | 119; 13 |
| Acknowledged flushes | 2,107,516 | 2,276,157 | 2,466,722 | 1,881,737 | 1,856,825 |
| Zombie flushes; none succeeded | 18,271 | 5,496 | 6,878 | 6,053 | 4,366 |
| Recoveries; forced wakes | 58; 2,369 | 41; 959 | 36; 956 | 50; 967 | 25; 742 |
| Interim checkpoints | 4,494 | 2,617 | 2,032 | 3,050 | 1,865 |
| Killed sessions held to their flushes | 2,271 | 1,217 | 814 | 1,100 | 673 |
| Snapshots verified; forks; undeletes | 284; 22; 93 | 106; 29; 109 | 146; 30; 110 | 108; 22; 88 | 88; 31; 79 |
| Longest flush | 45 s | 39 s | 29 s | 33 s | 34 s |

Round 1 found these. The causes are inferred from the record, the logs and the code. 50a42ba addresses all three.

- **A successful `sleep` lost an unflushed write during an upgrade.** The check calls that `LostFlush`, and it first looked
  like a fault of the log. On a slow link the hand-over outlasted the 10 s after which the successor serves the API. The
  successor had no export for the disk, and the predecessor's log had just been sealed, so it ended the attachment of a live
  process. Requests that change something now wait for the hand-over.
- **A guest got an I/O error from an intact pack**, while 55% of its host's GETs had a flipped bit. Two equal responses
  counted as damage, and a small entry has few bits. It now takes four.
- **A client that connected during a hand-over was reset.** Its handshake had 50 ms to finish, and now has 1 s. A slower
  one is still reset.

A host also exited at start with "object store is incompatible" when a proxy corrupted the response to its probe.

**These rounds did not check the commit lease.** A build whose recoverer does not wait for it passed 4 minutes with the
churn settings: 163 faults, 565,330 flushes and 5,946 zombie flushes. The window is at most 0.5 s, and the takeover's own
requests probably fill most of it.

They also lack vhost-user-blk and block devices, mixed releases, hosts on a wrong or copied bucket, `--no-lease`,
`--request-deadline`, kills during an upgrade, zones that return with old content, and `accept-checkpoint`. Partitions came from
the campaign's relays and from `dev-store`, not from the network. No counter shows how many lanes were replaced.

## Protocols, releases, copied buckets and the lease

| Gap | Rejected | Chosen |
|---|---|---|
| Random guests almost never force a wake within 0.5 s of a partition, and on the standard store a takeover's own requests outlast the lease | More forced wakes: the earlier run with the defect had 5,946 zombie flushes, and passed | One machine partitions its host, wakes on a peer and flushes, on one clock. The store answers in 1 to 5 ms |
| libblkio waits for ever when the server closes its socket | Polling for the socket's file, which would turn a wrong disconnection into a stall that the next kill hides | A relay of the control messages, which sees the hang-up |
| A block device waits through a graceful restart, which cuts a generation without any error | | The restart is recorded as a flush of unknown outcome |
| Upgraded hosts convert each disk that they wake, so the old hosts would soon have none | | The upgraded hosts' guests get a share of the disks that grows with time |
| A copy with the original's URL *and* endpoint is the hardest case | A second `dev-store`, whose endpoint differs | `dev-store` shows one access key id a copy of the bucket |

Hosts with one planted defect each; 4 hosts for 60 to 200 s on a machine with a load of over 100:

| Defect | Option | Result |
|---|---|---|
| The recoverer does not wait for the commit lease | `--race-percent 100` | 1 `ZombieFlush` in 14 races, of which 3 woke within a second |
| The holder ignores the end of its commit lease | The same | 2 in 12 races |
| With `--no-lease`, an empty flush asks nobody | The same | 2 in 13 races |
| A vhost-user flush returns at once | `--protocols vhost-user-blk` | 2,336 violations |
| A block device does not offer flushes | `--protocols block-device`, 3 hosts | 105 violations, and flushes that succeeded after a kill |
| The takeover of an old release's log omits a disk | `--previous-binary` | 156 violations |
| A host accepts requests from another store | `--stray-host-interval 3s` | 12 unexplained guest errors |
| Every host counts as a witness | The same, with log stores | **Missed** at first. Then 25 of 64 disks could not be read, but that build also had the bug below |
| A takeover counts an incomplete log store | `--zone-loss rollback` | **Missed**: it still read all three, and each record is in two |
| It also stops at the first two that answer | The same | 1,663 violations |

The lease's window stays narrow: on the standard store few raced wakes return within a second, so only runs on a fast
store check it.

The witness defect was missed because the original's hosts recover a failed peer within seconds, before the copy does.
The original's main bucket is therefore down while a host runs on a copy at the same URL.

**With that outage, the build without any defect lost data too (fixed in 5854c08).** 12 of 64 disks could not be woken:
a host on a copy had deleted their records from the log stores. A host that could not read its store answered a probe after
1.5 s without having verified it, so that `hosts` would not list it as unreachable. The sender took any answer for a
verified one, and so for proof that it serves the original. Each of the two rules had its tests, and no test had both a
copy and a slow original.

Each round ran ten campaigns at once, with 4 hosts each on different machines. 12 machines had the hosts, 4 the stores
and 2 the recorders.

| Campaign | Guests per host; disks | Options |
|---|---|---|
| All | 75; 420 | The options of the previous section with `--cache-size=384M`, and `--protocols nbd,nbd,vhost-user-blk --race-percent 20` |
| Standard | 130; 720 | `--stray-host-interval 20s` |
| Fast store | 30; 170 | `--latency 1ms..5ms --race-percent 100` |
| Five with log stores | | One for each `--zone-loss`; `erasure` also with `--stray-host-interval 20s` |
| `--no-lease` | | Log stores, `erasure` |
| From 0.1.0; from 0.2.0 | | `--previous-binary`, with a rollout in the first half, and no operators. The second has log stores |

Round 5 ran the hosts of d636a3c for 240 s, without the outage during a copy, and passed: 988 faults, 9,001,814
acknowledged flushes and 32,778 zombie flushes. The network also had three partitions, one of them one-way, one machine was
destroyed, and one lost power. It contained the witness bug.

In that round an operator took 55 s of the 90 s that it may take after the last fault, mostly in timeouts of requests to
the destroyed machine. Operators then used only their own host once the faults had stopped, until [K137](bugs/k137-operators-avoid-forwarding.md).

Rounds 6 and 7 ran for 360 s with the same seeds. Each also had five partitions of the network, three destroyed machines, two
power losses, 25 s of packet loss and a clock that was 3 days ahead for a minute. Round 7 added 73 pauses of 14 s, and a campaign
with `--request-deadline 3s`, which a wrong command line had kept from starting in round 6.

| Round | Commit | Faults | Acknowledged flushes | Zombie flushes; none succeeded | Result |
|---|---|---|---|---|---|
| 6 | fd511f8 | 1,376 | 15,395,781 | 41,962 | **Four of ten failed** |
| 7 | b61800c | 1,454 | 15,929,481 | 49,093 | All eleven passed |

Round 7 had 76 raced takeovers, of which 24 woke within a second, 96 upgrades in place, 184 reconnections to a new release,
731 verified snapshots, 196 forks and 589 undeletes. The longest flush took 76 s. It was the last run at scale of 0.3.0, on 18 machines:

| Campaigns | Faults | Acknowledged flushes | Flushes sent after a takeover; those that succeeded |
|---|---|---|---|
| Log in the main bucket: with stray hosts, on a fast store, and with `--request-deadline` | 371 | 3.4 million | 17,855; 0 |
| Log stores: each `--zone-loss`, one with stray hosts, and `--no-lease` | 819 | 9.9 million | 22,933; 0 |
| Rolling upgrades from 0.1.0 and 0.2.0 | 264 | 2.6 million | 8,305; 0 |

The failures of round 6:

- **A host exited 2 s after a pause of 14 s (`permanent`; fixed in 2b7e5ea).** Its guests were disconnected, and no flush was
  lost. A power loss then erased its log. 15 campaigns with random extra pauses did not reproduce it. 15 more, with 300 pauses that
  began during a recovery, gave one panic: a negative number of seconds. That binary had no symbols, so the cause is inferred from
  the code. The uploads' queueing delay could be negative while their window was full, and a new log computed its resend delay from it. At that
  rate, round 7 alone does not show that it is fixed.
- **Two disks showed a generation that no flush had cut (fast store and `rollback`); the check was wrong.** An upgrade in place
  publishes the completed writes, and both hosts were lost or cut off before the guest's next flush. The check now allows a cut
  [during an upgrade](bugs/k136-upgrade-exemption.md). Both records then had no violation.
- **Two suspensions seemed to have been ended by a normal wake (`--no-lease`); the check was wrong.** The logs show that both
  disks were resumed, and that another host woke them 2 s later, during a partition and before their guests had reconnected.
  The check cannot see a resumption that no guest used, so guests [now reconnect earlier](bugs/k138-old-calls-excuse-errors.md).

Block devices ran in a QEMU guest with 3 hosts, 9 guests and 15 disks. A run at fd511f8 hung. The suspected cause is that the
campaign opened and closed devices on its runtime's threads, which can block until a host starts again. It no longer does, and
the two runs since passed, at fd511f8 and b61800c, with 107 and 110 faults.

## Findings

These come from the runs before format 3. None breaks one of the five promises. Most are wrong answers of the API, or break the rule that faults cost time, not
errors.

- **An error whose body did not arrive was reported as `internal` (fixed in 90ad825).** In G, a `sleep` was forwarded to a
  host with 5% packet loss, and failed with "answered 504 Gateway Timeout without a wakedisk error". Clients do not repeat
  that kind. The API client treated a failed read of the body like a body that is not JSON. A server that sends only the
  headers reproduces it, at 30150db too. The answer is now `host_unreachable`. It happened once in 16,883 timeouts, so
  its test shows the fix, and H does not.
- **A host that was away for longer than `--gc-grace-period` lost its guests (changed in d02435d).** The second client's
  run with small limits failed at 6f96c04 with five guest errors. GC had folded the recovered deltas, which ends
  re-attachment, and `guarantees.md` did not state that limit of 10 minutes. With a grace period of 5 s and a pause of 50 s,
  4 of 4 guests failed, at 30150db too. The limit is now `--gc-reattach-timeout`, a day, and documented. The same
  run and the same pause then passed.
- **`sleep`, `export` and `drain` answered `held_elsewhere` (fixed in 6e66705 and d02435d).** The first two did so 4 times in
  2,600 calls; in both sleeps, the holder had just been killed and restarted. `drain` did so for a disk that the host had
  lost. Neither recurred in six runs. One `drain` at 90ad825 still ended with `fenced`.
- **A refused wake can end the attachment of a holder that was taken over (fixed in b6c4762).** In F, the guest of disk 548 got an
  error in epoch 3. Peers had recovered its host's log, so the disk counted as asleep. The only other call in progress was
  a normal wake on another host, which lasted about 16 s: that host was cut off, had its writes delayed, and was sealed
  too. The guest's machine woke the disk again and got epoch 5; only then did the other wake end, with `held_elsewhere`.
  So its swap must have landed, as epoch 4, and it later read epoch 5 as a conflict. This is an inference from the record
  and the recoveries in the logs: swaps are not logged, and the holder's machine was destroyed later in the run.
  The guest's error is the documented result of a wake after a takeover, and a host cannot tell whether a swap that has
  since been replaced had landed. The check assumes that a refused wake has no effect, and has not been changed.
  A test that loses the swap's response reproduces the answer. A wake whose swap may have landed now answers `fenced`.
- **A host that was taken over answers from its old head (fixed in dd8d0da).** In the run with operators at 95163ce,
  host m3 was paused and cut off from the store, and a peer recovered its log. The operator restored the disk and deleted
  snapshot `a` through other hosts. Its `snapshot create` of `a` timed out, and m3, which still had the disk open,
  answered the repetition with `already_exists` in 2 ms. The snapshot did not exist. `edit_head` refused an edit from
  the head in memory without confirming that it was current. This was one case in over 900 snapshot creations.
- **A guest carried on after a successful `sleep` (fixed in e5026be).** Three times in 2 minutes at 465e58a. The holder
  was cut off, and a peer had recovered its log. A `sleep` through another host found the head released and left it
  unchanged, so the holder re-attached the disk and its guest flushed again. For the same reason a snapshot in that state
  lacks the guest's unflushed writes, which exist only on the unreachable host; that is now documented.
- **A delayed sleep request disconnects a later guest (fixed).** A forced wake asks the holder to sleep the disk, and
  the request names only the disk. In the small-limits run at 0a00115, host m3 sent it to m1 during a partition, timed
  out after 300 ms and took the disk by sealing. Five seconds later m1 woke the disk again, in epoch 18. The partition
  ended after another 10 s, and 36 ms later m1 put the disk to sleep and closed its guest's connection, with no other
  sleep or forced wake in progress. No data was lost. An end-to-end test that holds the request in a socket's
  backlog reproduced it. The request now names the attachment. For any other, the holder answers with success and does
  nothing: an error would make the forced wake seal a healthy log.
- **Slow shutdown after throttling (fixed in 0a00115).**
  At 754ed2b, a host with every disk asleep took 15 to 60 s to exit after SIGTERM
  four times in C, and 35 to 90 s four times in the standard run on one machine. On a restart, its guests stall for that
  long. Where the times could be compared, the stop came during 503 responses or within a minute of them.
  `Engine::shut_down` waited for the deletion of its log's slots, in serial batches that shrink to 4 keys after
  throttling and recover with a half-life of 30 s. That cause comes from the logs and the code, not from an experiment.
  The campaign passed, because its timeout for a graceful stop is 120 s. The deletion now has a timeout of 3 s. That is
  safe: the log is already `Recovered`, and its marker is deleted last, so a watcher finishes the deletion.
  In the three runs on one machine at 0a00115, 31 of 34 stops took under 5 s. The others took 10 to 15 s, 20 to 25 s and
  about 34 s, during store faults; in the longest, 32 s went to putting the disks to sleep. None continued for 10 s
  after its last disk was asleep. The logs have no line for the exit, only a progress message every 5 s.
  In D, the longest of the 32 stops in the surviving logs took 47 to 48 s, of which 46 s went to putting the disks to
  sleep. There too, none continued for 10 s after its last disk was asleep.
- **Memory.** In A, hosts with 110 disks, 2,300 flushes/s and 50 to 70 MB of dirty data reached 2.3 to 2.6 GB resident,
  with 104 to 143 threads and 1.4 to 1.8 GB of huge pages. One with 60 threads had 1.0 GB. Per-thread allocator heaps
  on the blocking pool are the suspect; this was not confirmed. In C, with transparent huge pages off, one sample of
  the 8 hosts showed peaks of 0.25 to 0.6 GB and 23 to 42 threads; the processes were 4 to 62 s old.
- **False alarms in the log.** A slow recoverer logs `cannot recover disk ... is damaged` for each disk (88 in one
  case) after another has finished and deleted the slots. A zombie logs `cannot update the manifest ... is missing`
  just before it learns that it is fenced. Both were at level ERROR. At 754ed2b the first did not appear, and the
  second appeared twice, at level WARN.
- A host that starts during a store outage exits instead of waiting, so it needs a supervisor that restarts it.
- A successful `sleep` proves durability only if the host still held the disk. Only a flush always does.

## The independent campaigns of 0.4.0

Independent campaigns with their own checker ran on 0.4.0 before its last fix (K381), with both kinds of log, TLS, MinIO and upgrades. The 427
faults and 69,373 acknowledged flushes of 18 runs showed no unreported loss of a flush and no wrong read, and none of 3,025 flushes on
replaced attachments succeeded. They met K66, K235 and K364, and covered no files or real guests. Of 118 promises, they checked 32
fully and 80 in part.

## Log servers

A host and a zone that fail at a random moment almost never leave a flush on only the lost server and one other. The campaign therefore learns
of a kill 200 ms early, withholds the host's last batches from one or both other zones, empties or rolls back the first, and silences the third
during the takeover. It starts a crash only once no log needs a group that the previous one damaged, since a second loss may rightly stall.

One run of 4 minutes for each of five removed rules, with 3 hosts, 9 guests, `--latency 2ms..20ms --race-percent 30`, on a very busy machine:

| Change | Losses of a zone with a host | Result |
|---|---|---|
| None | 0 | No violation in 60,000 flushes |
| A takeover needs one continuous member | 1 | **Caught:** `LostFlush`, 77 violations |
| A fence does not stop appends and checks | 1 | **Caught:** `ZombieFlush` |
| A batch counts at one member | 2 | Missed |
| A member without the stream counts as continuous | 0 | Missed |
| A restarted member counts as continuous | 1, without a rollback | Missed |

Each miss needs one particular crash of the eight, and a run reached only about half of them, because of the wait between crashes. Longer
runs were not tried. These rules rest on the model and on the engine's tests.

## Crashes of the daemon

An independent test of the write journal extended `tests/campaign`. `kill` now destroys the journals too, and new faults kill only the
daemon. Each refusal in a host's log needs a documented cause. The older check for guests that did not reconnect could never fail, because
the restart itself counted as the cause.

| Directed test | Result |
|---|---|
| 29 cases: journals that are missing, damaged, stale or copied; disks that were woken, restored, deleted or slept meanwhile; a second daemon beside a paused one | 28 as documented. An earlier content that is written back into the same file is accepted, and the guest reads old data. Nothing can detect that, so it became a documented assumption and a negative control |
| Random kills with held PUTs, GC, spills, unaligned writes and trims, on NBD and files; on vhost-user-blk with 16 requests in flight | No lost write and no wrong read |
| Sleeps, snapshots and readers of a mappable file; a full tmpfs | No false success |
| A kill of either process while an upgrade moves 90 guests | 41 to 74 were refused, since a disk in transit had no journal. Their files also hung for 10 minutes. Both are fixed |
| A tenant that is destroyed while its guest waits for a resumption | Its plaintext journal stayed. Fixed |
| Eight bulk writers on 200 Mbit/s, with default limits | None was refused if they wrote in sequence, and five if two thirds of their writes were overwrites |

A wrong guess: after GC has moved unflushed blocks, a swap of the head could raise the watermark above packs that the journal still names.
It cannot, because a layer keeps the lowest pack that it has ever named.

Of six runs at fa589976, none of which lost a write, three failed while the recorder itself stalled for up to 45 s on
a saturated disk. They passed with the same seeds once it removed images in another thread, or ran in a tmpfs.

One of four runs at 176272a0 (`--seed 31 --file-share 0.4`) failed, both times while the store throttled. Neither was reproduced at the time:

- `stall_not_reported`: a write waited 13 s, and `status` mostly had no `stall_reason`. It was the first write of a client that had reconnected after a
  second, so it probably waited for the swaps that set and clear the quiesced flag. Each throttled swap is reported only after 8 s, and
  the write waits for two. A reason used to be derived from a list of causes, which had now missed one for the third time. A disk therefore tracks
  its pending requests, and reports the oldest after 1 s whether or not it knows a cause (K426).
- `takeover_without_cause`: 2.4 s after a hand-over, the successor and a peer took over the log of the replaced process, which had no disks, answered no
  probe and could not store its heartbeats. No guest saw an error. The check was too strict: that process no longer has the API's socket. It now
  allows this for a log that existed before the upgrade, after the hand-over, and during a fault.

## The last check of 0.5.0

[Testing](../docs/internals/testing.md#fault-campaign) has the runs at c4d5a215, with the seeds 51 to 55. Before them, a tester who had written none of
the code read the last changes, and ran directed tests on real processes. Those scripts are not in the repository.

| Directed test | Build | Result |
|---|---|---|
| The archive of held disks: a key that returns during or after it, a killed recoverer, a paused holder, GC, a purge and a damaged head, each followed by the loss of all log servers or log stores | 5179a260 | Every flush was read. A deleted archive gives `damaged`. An unfinalized bucket gets no archive, and 0.4.0 repairs its log |
| A wrong, moved, rewrapped or lost key store | 5179a260 | As documented. Hosts refuse to start if a key store is lost after a move, since the binding has its first URL |
| `fsck` against `--all-names`, with each object deleted or corrupted | 5179a260 | Only `--all-names` reports an unindexed disk without packs, and the damaged head of a former name |
| Kills and pauses of either process of an upgrade, with 40 to 90 guests | 5179a260 | None was refused |
| 503 for the heads of a lost host's 300 disks, while 20 clients create, wake and sleep other disks on its recoverer | 698cf526 | A cycle takes 14 s instead of 0.6 s. Before recovery had its own window, each timed out after 60 s |
| A drain and a purge while a guest waits for its key | 698cf526 | The plaintext journal stayed until the next start. Fixed |
| 23 kills under a vhost-user-blk guest with 16 requests in flight; kills with held PUTs under NBD and files; eight overwriting bulk writers | c4d5a215 | No refusal and no wrong read, in 110,000 requests on vhost-user-blk |

Two negative controls depend on timing. `servers_rolled_back` once passed, because the harness skipped its rollback after a host had opened a new
group. It now always rolls back. In the last run of `store_data_loss` with files, no guest of the two killed hosts had flushed in the last 2 s, so it
failed with `completed_write_lost_in_takeover` instead of `lost_flush`. It was not repeated.

# A faster takeover

## Problem

With 100 disks at 5,000 flushes/s, a killed host's disks were readable 3.5-3.9 s after `wake --force`, and after 14 s
without it. The targets were 2 s and 5 s, with no false takeover, and at most 2.5 s of stall for the other disks when one
is forced off a paused host.

The lease of 2.5 s hid everything else. With `--no-lease`, 781bcb7 spent its time like this, on a busy machine:

| Step | Seconds |
|---|---|
| Read the head and the descriptor, swap it | 0.2 |
| List, seal and index the lanes | 0.73 |
| Read the heads | 0.19 |
| Copy 23,000 records into packs | 1.25 |
| Write the runs, swap the heads | 0.44 |
| Wake and first read | 0.5-0.7 |

On the `standard` store, a step that waits for a hundred requests takes the profile's maximum of 0.2 s. Sending each
twice does not help: the slowest of a thousand pairs still takes about 0.195 s. Only the number of steps counts.

## The lease

| Option | Result |
|---|---|
| A heartbeat every 0.4 s and a lease of 1 s | Needs no new rule, but 2.5 writes/s to one key, and zonal commits would stall after one slow heartbeat. Not built |
| Replace the heartbeat lease by a commit lease | Writes to log stores need the heartbeat lease, and a recoverer of 0.2.0 waits only for it. Not built |
| An empty flush needs both, and a recoverer waits out either | Chosen. The holder only becomes stricter, so every older recoverer stays safe |

The commit lease is 0.5 s, and the wait for it overlaps the copying. A stream of empty flushes would have waited for a
PUT every 0.4 s, so one that finds less than half of the lease left starts a commit in the background. What remains is one
PUT for the first empty flush after the whole host has paused, about half of the time. Snapshots and other operations on
an awake disk check the lease too, and pay the same.

A zonal log cannot rely on its seals alone: a PUT whose address reaches another zone meets none. The recoverer therefore
copies each seal to the two other stores, 72 more PUTs. If a zone is missing, it waits out the heartbeat lease as before.
The model finds the violation without the copies (`SealLanesInEveryStore`).

## The steps

| Change | Steps saved |
|---|---|
| Read each head as soon as a header names its disk. It is used only if it leads to a swap, which proves it current | 1: from 0.19 s to under 0.01 s |
| Seal a lane while its last slot is read, if the listed size shows that the slot is no seal | 1 |
| Write the run while the data pack uploads | 1 |
| Give a waiting wake the head that the takeover wrote | 1 |
| Cache the new run's pages, and load the older runs' directories during the wait | Up to 2, before the first read |
| Follow another host's takeover every 50 ms instead of every 400 ms | Only on other hosts |

Only the first was timed by itself. Serving reads from the sealed log was not built. Commit headers do not list blocks,
so a disk's first read still needs all its records fetched and decoded; it would save the upload and one swap, about
0.4 s, for a new head state and new GC roots.

## Detection

A shorter failure timeout alone would seal hosts whose heartbeats are throttled. Watchers now also probe the host's API,
and need both signs for 2 s. Probes are counted instead of timed, so that a pause of the watcher proves nothing, and a
host that never answered keeps the 10 s. A second watcher's opinion was not needed: the store is already the second path.

The first version failed `throttled_heartbeats_do_not_get_a_host_sealed`: answering a probe read the sender's descriptor,
so a host with a failing store looked dead. A pair that was verified once is now answered from memory.

Watching costs each host 6 GET/s and 0.25 LIST/s, up from 1.5 and 0.06.

## Stalls

A recoverer that could not reach two zones renewed its claim for ever, and blocked hosts that could. A claim now carries
its phase or the cause of its stall; a stalled one is published once and blocks nobody. The same text is what `status`
shows on any host.

## Results

`bench takeover` on a quiet 32-core machine: 100 aged disks of 30 GiB, each build on its own image, one standby host, 15 s
of load, and two scenarios at a time. Three alternating runs, all verified. Seconds, for the slowest disk.

| Scenario | Target | f96b031 | 3752711 |
|---|---|---|---|
| `kill` | 2 | 3.78, 3.78, 3.80 | **2.42, 2.49, 2.73** |
| `detect`, without force | 5 | 13.56, 13.41, 13.56 | **5.48, 5.35**, 4.79 |
| `pause`: the forced disk | | 3.12, 3.06, 3.24 | 2.06, 1.86, 1.72 |
| `pause`: the others' stall | 2.5 | 4.53, 4.48, 4.74 | **4.42, 3.56, 3.77** |
| `partition`: the forced disk | | 4.70, 3.28, 3.54 | 3.09, 3.22, 3.07 |
| `partition`: the others' stall | 2.5 | 6.86, 5.03, 5.29 | **4.79, 5.22, 4.90** |

Four hosts with 40 disks shared two cores with 16 busy loops, on one partition of 150 writes/s with 5% errors. In 51
minutes and 611,808 verified flushes, no log was sealed. That build predates the single commit path.

The causes of the misses below come from reading the code and from timelines on a busy machine; none of the remedies was
tried.

- `kill` still has about nine steps of up to 0.2 s. The records' 400 MB of spans exceed the pool of 256 MiB, so they are
  read in two rounds. Recovery and wake could share one head swap.
- A stall includes the pause, and then 1.7-2.4 s in which the holder opens a log and checkpoints every disk. It now returns
  while the recoverer is still copying, so both do the work, and the loser of a swap checkpoints twice.
- A partitioned holder answers its probe, so the forced wake waits the whole 1.5 s for a sleep that cannot finish.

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

## First results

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

## The roofline

A step that waits for a hundred requests takes 0.2 s on the `standard` store, and one that waits for a single request
0.11 s. A forced takeover needs: the head and the descriptor (hedged, 0.06), the claim and the listings (0.2), the seals and
headers (0.2), the records (0.2), the packs and runs (0.2), the recoverer's swap and the wake's swap (0.37 for the slowest
pair), and a read that overlaps them. That is 1.25 s, and the benchmark adds about 0.2 s in which the killed process
exits. The bytes are half of the log, 200 MB each way: 3 s on a link of 1 Gbit/s, unless peers share them.

Timelines of `kill` on one 8-core machine with aged disks of 4 to 7 GiB, one or two runs each, in seconds:

| Build | Seal and index | Heads | Copy | Runs and swaps | Downloaded, MB | All readable |
|---|---|---|---|---|---|---|
| d636a3c | 0.61-0.71 | 0.01 | 0.96-1.03 | 0.39-0.43 | 530 | 2.69, 2.79 |
| The same with `--log-size-target=256M` | | | | | 340 | 2.23, 2.28 |
| Listings during the claim, reads in tasks, 2,048 at once, preloaded pages | 0.34-0.37 | 0.07-0.17 | 0.63-0.75 | 0.40-0.43 | 565 | 2.18, 2.30 |
| Records in checkpoint order, heads in tasks (bf055ae) | 0.38 | 0.00 | 0.50 | 0.44 | 335 | 2.01 |
| An initial upload window of 256 MiB instead of 64, with later changes | 0.29 | 0.00 | 0.52 | 0.41 | 360 | 1.85 |

- **One task did everything.** It used 0.56 s of CPU, 0.24 s of it receiving bodies, and 1,400 slots met a limit of 1,024
  requests. The four changes of the third row were timed only together.
- **Half of the download was not needed.** An object's records were in order of arrival, so those that checkpoints covered
  lay between the others. Disks are checkpointed oldest first, so sorted by that order, the needed ones are a suffix
  whenever the host dies. The key is the disk's first record since its last checkpoint *began*. With the oldest record
  that no checkpoint covers, the 3% of disks with one in flight would have had their new records at the wrong end.
- **A log of half the size** gains 0.5 s, but takes another 16 of the 112 PUT/s from commits. Not adopted.
- **The larger window** gains perhaps 0.15 s, and would queue 200 MB ahead of a survivor's commits behind a proxy. Not adopted.
- **The lease** now counts from the last commit that the recoverer has seen, normally the listing, and not from the seals.
- **Not built:** one swap for the recovery and the wake (0.11 s; the content version of a recovered head depends on the
  swap that publishes it), and reads from the sealed log, for the reasons above.

## Real blocks

They compress six to one, so the log reached its 30 s long before its size: 73,000 records, in slots whose headers
took 1.26 s. Records now count as at least a fraction of their decompressed size, and a share's result omits blocks that
it writes again. One 8-core machine, 5,000 flushes/s:

| Fraction | `kill`, s | Flush p50 / p99, ms |
|---|---|---|
| None | 3.64 | 79 / 147, 80 / 145 |
| A third (chosen, since flushes are the main job) | 2.27, 2.14, 2.13 | Not measured |
| A half | 2.02, as `--log-size-target=170M` | 84 / 156, 84 / 152 |

## The stall of a sealed host

It is the time until the forced disk is readable, plus the holder's re-attachment.

| Change | Effect |
|---|---|
| A forced wake probes the holder's store | A partitioned holder is given up after 0.4 s instead of 1.5 s |
| The checkpoint that lost its swap is published over the recoverer's head | One more swap, instead of a swap, a second upload and a third swap |
| The holder opens its log during the upload, merges no runs, and polls its head meanwhile | A swap that fails first costs two round trips. Not timed by itself |
| Other disks' jobs wait until the forced disk's uploads have begun | It had waited up to 0.5 s behind them; from 1.9-2.1 s to 1.5-1.7 s on 8 cores |

**The second change lost a flush**, from bf055ae until 2258fec, in a simulator seed beyond the first 2,500 (36275).
Record 22 had landed and 21 had not, so the recoverer published 20. The holder then published its checkpoint of 21 with the
new epoch, and recorded that before it discarded the old epoch's records: 22 was acknowledged, in a log that the head no
longer named. A log switch had never met this, because it publishes every generation. The model did both in one step, and
its re-attachment scenarios had one lane, in which no record overtakes its parent. With two lanes and the rule
`BeginEpochBeforeAcknowledging` removed, it finds the loss in 2 s.

## False takeovers under throttling

Four hosts with 40 disks shared two cores with 16 busy loops, as above, but with 80 writes/s, which is less than they
need, and on a machine whose other work starved the store too. d636a3c sealed 10 live hosts in 25 minutes. It did not log
which timeout had run out. A watcher whose own heartbeats are lucky outlasts a host whose heartbeats are refused, and
taking that host over only adds writes. Watchers now ask a host with an overdue heartbeat to read from the store, and give
one that can 60 s. The price is those 60 s for a host that has lost only its writes.

With that change (the code of bf055ae), the same test on two cores of an otherwise idle machine sealed nobody in an hour
and 720,326 verified flushes. d636a3c was not run there, so the two results differ in the machine too. The store refused
3.8 million requests, and flush p99 was 37 s.

The bucket grew to 10.3 GiB for 320 MiB of working sets. A second run, with 150 writes/s, sealed nobody either, but ended
after 30 minutes when its in-memory store was killed at 8 GB; the 51-minute run above had ended with 242 MiB. The same load for four
minutes, without the busy loops, shows why. Retries took the store's whole allowance, and deletions got none of it:

| Build | Limit, writes/s | PUT/s attempted at the end | Stored MiB after 1 and 4 minutes | Flush p99, ms |
|---|---|---|---|---|
| d636a3c | 150 | 1,237 | 122, 662 | 967 |
| fd511f8, with [drained retries](throttling.md) | 150 | 76 | 89, 108 | 274 |
| fd511f8 | 80 | 238 | 102, 372 | 598 |

At 20 writes/s for each host, the slowdown factor stays at its limit of 10 and the bucket still grows. A higher limit would
lengthen the recovery from short bursts of 503s, and was not tried again.

## Results

As the first results, but with up to four staggered scenarios at a time. Three alternating runs, all verified.

| Scenario | Target | f96b031 | 2dec3dd |
|---|---|---|---|
| `kill` | 2 | 3.81, 3.77, 3.80 | 1.85, 1.80, 1.68 |
| `detect` | 5 | 13.69, 14.05, 13.81 | 3.71, 4.54, 3.73 |
| `pause`: the forced disk | | 4.16, 3.03, 3.14 | 1.63, 1.45, 1.51 |
| `pause`: the others' stall | 2.5 | 6.25, 4.27, 4.56 | **2.53, 2.73**, 2.46 |
| `partition`: the forced disk | | 3.76, 3.69, 3.39 | 1.51, 1.64, 1.45 |
| `partition`: the others' stall | 2.5 | 5.13, 5.10, 5.00 | **2.56, 2.58, 2.58** |

| With log stores | 781bcb7 | d360dc1 |
|---|---|---|
| `kill` | 3.86, 3.73, 3.83 | 1.65, 1.71, 1.69 |
| `detect` | 15.16, 15.07, 12.68 | 3.91, 3.82, 3.97 |
| `kill --lose-zone` | 3.72, 3.74, 3.76 | 6.31, 6.55, 6.30 |
| `detect --lose-zone` | 13.18, 14.78, 12.99 | 8.32, 8.81, 8.71 |

- **The stall misses by up to 0.23 s.** The median disk has 2.0-2.3 s: 1.5 s for the forced disk, and about the 0.57 s that
  noticing the seal, a pack and a swap need. Judging from the 8-core traces, the slowest disks lost a swap to the
  recoverer; those that were in a background checkpoint need two. Not tried: uploading only what the recoverer lacks, which
  would also help on a slow link, and reading the headers while the probe is pending (0.1 s).
- **A lost zone is slower than in 781bcb7 with `--force`.** That build took the first two stores that answered, and could
  lose flushes; now a silent one is waited for, for 5 s.
- **Peers cost two round trips** on an unlimited link, since their packs are uploaded and verified before the runs are
  written: `kill --hosts 3` took 2.63 and 2.80 s on 8 cores. Overlapping the verification with the runs was not tried.
- **The commit lease costs dpkg nothing.** One job on an idle host and an empty disk waited 5.45-5.77 s, against 5.45-5.86 s with
  781bcb7, for the same 380 PUTs; `real-dpkg` waited 4.29-4.54 s against 4.27-4.49 s. Three runs each, all at once.
- **A silent partition** (target 400 ms): flush p99 199, 192 and 201 ms. The host logged that it went from 32 lanes to 41, 41 and 50.

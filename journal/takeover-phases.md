# Where the time of a takeover goes

## Problem

A lost host's 800 disks took 6.5 s to flush again on three busy hosts, and 2.6 s on one idle host. The target is 2.5 s for both.
I suspected the 200 ms hedge of reads from log servers, the admission of wakes on a busy host, and write hedging. None was the cause.

## Method

`scripts/takeover_phases.py` runs `bench takeover`, and reads the times of each disk's phases from the hosts' logs. The
machine has 32 otherwise idle cores, one virtual drive for three log servers, and the `standard` store. The load is
`--disks 800 --rate 25 --real-blocks`, which leaves about 250 MB to copy; *busy* adds `--hosts 3 --other-disks 100`.

## The limit

One request takes 110 ms on average, and the slowest of hundreds 200 ms. A hedged one takes about 50.

| Step | Round trips | Last disk, ms |
|---|---|---|
| The killed process exits, which the benchmark counts | | 250 to 350 |
| Read a head and the descriptor, and claim the log, all hedged | 3 | 150 |
| List and seal the lanes, beside the fence and the heads | 2 | 200 |
| Read 250 MB, at the 1,000 MB/s that the drive gives beside appends, and encode it meanwhile | | 250 |
| Store the packs and the runs | 1 | 200 |
| The recoverer's swap and the wake's, which hides the first read | 2 | 370 |
| Sum | 8 | 1,450 |

## Before

Milliseconds after the kill, when half, 90% and all of the disks or shares had finished. One run each, of 247c0a77 with the trace events.

| Phase | Busy | Idle | 100 disks | 100, bucket alone |
|---|---|---|---|---|
| The wake has arrived | 344 / 388 / 406 | 486 / 586 / 609 | 131 / 145 / 148 | 127 / 143 / 147 |
| Claimed | 433 | 510 | 282 | 213 |
| Sealed and indexed | 745 | 756 | 471 | 715 |
| Heads read | 783 | 880 | 553 | 724 |
| Records read | **3,254 / 3,637 / 4,072** | 1,027 / 1,027 / 1,265 | 1,002 / 1,002 / 1,227 | 993 / 993 / 1,009 |
| Repacked | 4,111 | 1,544 | 1,315 | 1,170 |
| Run stored | 4,397 / 4,522 / 4,628 | 1,862 / 1,979 / 2,079 | 1,455 / 1,505 / 1,546 | 1,342 / 1,468 / 1,529 |
| The lease has ended | 998 | 1,070 | 838 | **2,023** |
| Released | 4,500 / 4,650 / 4,788 | 1,987 / 2,107 / 2,247 | 1,523 / 1,604 / 1,696 | 2,120 / 2,171 / 2,238 |
| The wake knows it | **5,078** / 5,154 / 5,252 | 1,988 / 2,107 / 2,273 | 1,523 / 1,604 / 1,706 | 2,120 / 2,171 / 2,261 |
| Awake | 5,144 / 5,260 / 5,376 | 2,107 / 2,219 / 2,353 | 1,600 / 1,710 / 1,788 | 2,193 / 2,275 / 2,367 |
| First read and flush | 5,440 / 5,675 / **5,864** | 2,460 / 2,585 / **2,773** | 1,650 / 1,753 / **1,831** | 2,287 / 2,390 / **2,447** |
| CPU seconds of each server | 5.2, 5.1, 4.9 | 0.4, 0.4, 0.1 | 0.4, 0.4, 0.0 | |
| Of each host; of the store | 9.4, 7.2, 7.3; 5.9 | 13.3; 3.3 | 3.8; 1.4 | 4.3; 1.7 |

No process was short of cores. They waited for the following:

| Wait | ms | Cause |
|---|---|---|
| The servers' drive | 2,900 | It was the *number* of hosts, and not their load. With peers, the records were divided by disk into five shares, each a fifth of every batch. The servers thus read the journal five times, in small pieces, two at a time |
| The recoverer's last disk | 500 | Other hosts learned of no release until the log was `Recovered`, and then read each head again |
| The first read | 300 to 490 | Three round trips for a directory, a page and a frame. The preload had the head's runs, but most disks have an interim checkpoint |
| One thread | 200 | It merged the changes of all 800 disks, and sent their runs and swaps |
| An unused server | | The member that answered the fence last got no reads |

## Changes

The gains are what the table above attributes to each wait. They were timed [only together](#after), because at first no idle
machine was free.

| Change | Expected gain for the last of 800 disks, ms |
|---|---|
| The recoverer reads the newest `--log-size-target` of the records on servers itself, in the journal's order. Peers get only older ones, by age | 2,500 with peers |
| A host whose wakes wait asks the recoverer for the released heads | 450 on those hosts |
| It also gets each disk's interim and final manifest, and preloads their pages and first chunk | 300 |
| Each disk's merge, run and swap have a task | 150 |
| The last member of the fence gets reads once it has answered a probe. A read is hedged only if its member answers nothing at all | Up to 130 |
| The checkpoint table is read during the claim, with four copies. Its disks' heads are read at once, and the records that it covers are not indexed | 100 |
| A host writes its table half a heartbeat later, so the published one is fresher | A tenth of the bytes |
| With servers, only the winner of the claim lists the lanes and searches peers. Every other host with a forced wake had sent 128 LISTs | Costs up to 65 |

Two runs of ed5431d0 at a load average of 80 to 170 verified every block, and give counts but no times. With three hosts, each server
used 1.8 CPU seconds instead of 5.1. With one host and `--disk-skew 1`, the median first read ended 28 ms after the median wake,
instead of 337 without skew.

The price of the first change is that one link carries the whole log in and out: 0.4 s at 10 Gbit/s, and 4 s at 1 Gbit/s. A host that
logs this much already sends 1.3 Gbit/s to its servers. Five shares by age would keep the reads dense too, but take 4,000 packs and
two more round trips.

## What stands in the way

| Case | Cause |
|---|---|
| The bucket alone, 2.45 s against 2.2 | Nothing here changes it. The exit and the claim take 0.2 s, the lease with its listing and check 1.8 s, and two swaps and a flush 0.4 s. One swap for the recovery and the wake would save 0.1 s, and needs a new rule for content versions |
| Many hosts lost at once | The store's write limit. A recovered disk takes five or six PUTs: one or two packs, a run, two swaps and an entry of `held/`. The run could share the last pack |
| Any change of a server group | It checkpoints every disk within 5 s, even if the retired group has no failed member. Sparing those needs a watch on the retired members |

## After

A later run of 6b21d8e6 on an idle machine, one of each case, with all changes together. Milliseconds until the disks have flushed again.

| Case | 50% / 90% / last | Last, before |
|---|---|---|
| Busy | 1,839 / 1,977 / 2,089 | 5,864 |
| Busy, with a zone lost | 1,824 / 1,950 / 2,091 | 6,580 |
| Idle | 1,755 / 1,882 / 1,988 | 2,773 |
| 100 disks | 1,227 / 1,337 / 1,472 | 1,831 |
| Idle with `--disk-skew 1`: checkpoints by bytes; at equal intervals | 1,728 / 1,878 / 1,934; 1,580 / 1,681 / 1,829 | |

At 160ef346, again one run of each: 1,627 / 1,851 idle, 2,008 / 2,284 busy, and 1,348 / 1,568 for 100 disks, at 50% and for the last. The last two are
9% and 7% slower than above, and 100 disks miss their 1.5 s. Single runs do not show whether that is noise.

## The limit on the bucket alone

100 disks took 2,284 / 2,561 ms in that run, beside another benchmark. The target of 2.2 s is below the limit of this protocol:

| Step | Last disk, ms |
|---|---|
| The process exits, and the wake reads the head and the descriptor | 170 |
| The slowest of 32 hedged listings, beside the claim | 125 |
| The commit lease of 1.5 s, and its margin for clocks | 1,650 |
| The check of the seals | 65 |
| Two hedged swaps and a flush | 350 |
| Sum | 2,360 |

One swap instead of two would leave 2,260. Only a shorter lease gets below 2.2 s. At 1.2 s, an idle host's lease would end as soon as a heartbeat took over 200 ms, and its
guests' cached reads would wait. That was not built.

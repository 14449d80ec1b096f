# The round trips of a takeover

## Problem

A forced takeover of 100 disks took 2.6 s on the main bucket, against a target of 2.2 s. With log servers the targets are 1.5 s for
100 disks and 2.5 s for 800.

## The roofline

On the `standard` store one request takes 110 ms on average, and the slowest of 32 takes 195 ms.

| Step, estimated | Before, ms | Now, ms |
|---|---|---|
| Read the head and the descriptor, hedged | 90 | 90 |
| Until the lease's wait starts: the claim, the listings, and the reads that confirm them | 390 | 125; with servers 65 |
| The lease, which hides the seals, the heads and the copying of a small log | 1,650; with servers 440 | The same |
| Check the seals | 195 | 65 |
| Swap the head twice, and read | 230 | 230 |

With servers, the copying is the longer path once the log has tens of megabytes: 200 ms for the heads, the read, decoding and
compression, and 200 ms for each round of uploads.

## What each change gains

The engine in simulated time, with the store's latency but no cost for bytes or CPU: 100 disks with six flushes each, one standby
host, from the crash to the first read. Each figure is the mean of eight seeds' medians, in ms; the seeds vary by tens of ms.

| | Main bucket | Log servers |
|---|---|---|
| None of the changes | 2,560 | 1,104 |
| **All** | **2,185** | **842** |
| Without starting the wait at the listing, before its confirmation | 2,295 | 842 |
| Without four copies of each listing | 2,315 | 867 |
| Without twelve copies of each check of a seal | 2,313 | 972 |
| Without ignoring the listing of a lane whose commits the descriptor has published | 2,191 | 927 |
| Without three copies of the claim | 2,228 | 906 |
| Without three copies of each seal, which only logs with servers get | 2,185 | 849 |
| Without searching peers during the claim | 2,231 | 841 |

The last two shorten only the path through the copying, which this load leaves off the critical path. An earlier entry concluded
that hedging cannot help a step that waits for many requests. That holds for two copies of a thousand, but not for twelve of 32.

With all changes, 800 disks take 959 ms, and the slowest 1,172. Wakes on other hosts than the recoverer wait until the log is
`Recovered`: with three standby hosts 100 disks take 1,072 ms, and with four 800 take 1,267.

## Real processes

`bench takeover` with one standby host, on a machine with a load average of 35 to 80 from other work. One run each, so these
show where the time goes, and are no result. Seconds to the first read, p50.

| | Before | After | Timeline after the claim |
|---|---|---|---|
| Main bucket, 100 disks | 2.68, 2.79 | 2.35 | Lease until 1.84, swaps until 2.08 |
| Log servers, 100 disks, 230 MB | 3.13 | 1.88 | Fenced at 0.03, heads at 0.27, records read at 1.10, swaps until 1.62 |
| Log servers, 800 disks, real blocks | 3.11 | 4.54 | Indexed at 0.89, 2,600 records copied at 1.53, swaps until 3.63 |

With 100 disks, reading 230 MB from three servers on one shared drive takes 0.8 s. With 800, the runs and swaps took 2.1 s, against
0.75 s in the earlier build, which had ten times the records and 4,200 PUTs instead of 6,700. The cause is not known. The builds also
differ in the hedging of small writes and in the entries of the index of held disks, and the simulation does not show it.

## Reading from servers

A server reads any ranges in one request, so the first version read a few disks at a time, to decode them during the next read. That
was a wrong guess: it cost one I/O for each record, and 2.0 s for 30,000 records of 8 kB on a busy drive. A share is now read in the
order of the journal. Shares are still divided by disk, because 20 shares by age would take 16,000 PUTs for 800 disks. A peer thus
reads one record in twenty, so a server merges reads only across 16 KiB instead of 64.

## Not built

| Option | Gain | Reason |
|---|---|---|
| One swap for the recovery and the wake | 65 to 110 ms | A recovered head's content version depends on the swap that publishes it. It was [built later](recovery-requests.md) |
| Seal an idle lane at its published end without a listing | 60 ms before the copying | The seal could take the place of a lost commit |
| Serve reads from the sealed log | The copying | A new state of heads, and new roots for GC |

# What a flush waits for while a zone of log servers is down

## Problem

With three members, a flush waits for the second answer, which hides one slow server. With two it waits for the slower. At [full size](time-budget.md), on dfededc3, a median survivor's
p99 rose from 115 to 321 ms with the loss of a zone, and 150,000 records fell back to a bucket that was throttling. Several servers lost over two of their four cores to steal for the whole run,
and took 4 to 15 ms for a sync instead of 0.5.

**Hosts kept moving to those servers.** A host chose the server with the fewest streams, and that is the one which the others have just left. One went from 4 open streams to 27 within 18 s.
All hosts that chose at the same time also chose the same one.

## Changes

Each figure is from one of the engine's tests in simulated time, with only that change disabled.

| Change | Before | After |
|---|---|---|
| A server whose status takes over twice its zone's median, plus 2 ms, is chosen last, and left within 10 s. The figure is the second longest of eight | Flushes of 21 ms, with a member 20 ms away | Under 5 ms |
| A random part of the zone's median count is added to each server's streams | 100 of 100 hosts choose one server | Under 50 |
| A group of two replaces a member after 8 late ticks instead of 20 | A paused member stalls flushes for 1,072 ms | Under 700 |
| A small record that fell back goes to the servers as soon as they answer | 500 ms after it fell back | At the next tick, within 50 ms |
| No server is chosen whose status has been awaited for 100 ms | A second is lost on another server of the silent zone, as 97 times in one run at full size | The next group opens at once |
| A group of two is not rebalanced | It moves to an unused server with a slow drive, which its status does not show | It stays |

[K569](bugs/k569-slow-log-server-delays-guests.md) has two more: a slow member's queue held guests' memory, and opening a group delayed appends.

At full size, with the first four rows and all other changes of 95df3347, the hosts replaced 153 members in steady load instead of 477. For survivors with under one stolen core, the median p99 was 22 ms before the loss and 122 ms after it. The
last two rows, and the 10 s of the first, came from that run and from a local one, and are not in its figures.

On one machine with a load average of 90 to 190, I could not measure the p99: through proxies that stalled three of 12 servers, it varied from 69 to 272 ms between runs, more than between builds.

## Tried or considered

| Option | Outcome |
|---|---|
| A third member in a surviving zone | A takeover must cover every pair, so two members of one zone would block it after that zone's loss |
| A second group of two that takes over after one late tick | Not built. It would bound a server's stall at 50 to 100 ms, which is about the p99 that remains, and doubles the groups to maintain |
| A time slice of 100 or 400 µs for the guests' threads, so that they preempt others | Alternating each second in two runs on a busy machine, p50 was 19 and 18 ms by default, 19 and 22 with 100 µs, and 20 and 16 with 400 µs; p99 80 and 73, 73 and 69, 61 and 63. Too little to tell from noise |
| Limiting takeovers' reads | Not built. While a server sent 50 to 200 MB/s, for 4 s, its mean time for a batch rose by about 1 ms at most. The link, which reads share with appends, was not measured by itself |

## What stands in the way

The median host's p99 is still five times its steady one. Hosts that recover a log have 100 to 235 ms, and the others 30 to 64. In a run of 12 hosts, a recoverer that received 70 to 170 MB/s and decoded it had
5.3 of 6 cores busy, and its guests' threads waited 4 s for a core in each second in which they ran for 1.1. A host that a fault has not given more work still waits for the slower of two servers, with half as many flushes again.

A status does not touch the drive, so a server with a slow one is found only by using it. A flush of over 512 KiB still waits 2 s for a group without a quorum (K570).

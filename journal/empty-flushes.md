# An empty flush needs a read, not a write

## Problem

Since the fix of [K5](bugs/k05-stopped-clock.md), a flush with nothing to publish waited for a commit object, because a lease does
not end while a machine's clock is stopped. More than half of dpkg's flushes are empty, so its wait rose from 5.9 to 13 s.

What such a flush needs is evidence, obtained after it arrived, that no takeover has begun. Every takeover first swaps the descriptor to
`Sealing`, so a GET that finds it `Active` is such evidence (rule `WaitForNewRead`). It is stronger than a PUT, which relies on a seal that
somebody may have deleted. A GET costs a twelfth of a PUT and has the same latency, so the same money buys far more hedging.

## Options

`bench jobs --disks 1 --trace dpkg` on the standard store, several runs at once on a busy machine.

| Option | Wait, s | PUTs | GETs | Cost of the job, in PUTs |
|---|---|---|---|---|
| A commit object, hedged four times | 12.6, 12.8, 13.4 | 884 | 0 | 884 |
| 12 GETs | 9.7, 10.1, 10.3 | 385 | 1,497 | 505 |
| **19 GETs** | **8.9, 8.9, 9.2, 9.4, 9.9** | 383 | 2,290 | 566 |
| The lease, as a switch for bare metal. Not built: 0.3.0 had it | 5.9 | | | |

Three later runs with 19 GETs, on another machine, took 9.4, 9.9 and 10.1 s, so the margin to 10 s is small.

The fastest of n uniform requests takes 20 + 180 / (n + 1) ms: 34 ms for 12 and 29 for 19. The flushes with writes take 5.4 s of the
rest. A switch would save 3.5 s more, but only for hosts that can rule out a stopped clock, and log servers save far more without that risk.

## The hot key

All reads go to one key, and a store's partition allows 5,500 GETs/s for all hosts. Three rules bound them:

- One read serves every flush that arrived before it began. Reads that overlap hedge each other, so they divide the 19 copies.
- A host has 150 GETs/s, with a burst of 2,400. The copies fall to one as that runs out, and single reads are then evenly spaced, which
  is the best use of a fixed rate for a stream of waiters.
- A commit that begins after the flush still confirms it, as before, and is charged as one GET. A host at its PUT budget therefore reads little.

| Empty flushes, p50 / p99 in ms | Before | After | GETs/s |
|---|---|---|---|
| Serial, for 3 s | 47 / 145 | 28 / 64 | 611 |
| Serial, once the burst is spent | 47 / 145 | 39 / 102 | 150 |
| 1,000/s beside 1,000 flushes/s with writes | 71 / 132 | 65 / 122 | 46 |

Log stores keep their empty batch, which takes 10 ms. After 100 ms without an answer, the flush asks for a read too.

## What it removed

Waiters are matched to requests by a counter in `log/confirmations.rs`, whatever the destination. That replaced the barriers in the
queue, their disguise as a record of one byte in the commit controller ([K98](bugs/k98-empty-flush-hangs-on-failing-lane.md)), and the
separate sharing of reads for an expired lease ([K12](bugs/k12-stale-reads.md)).

## A wrong guess

I first charged a commit only if the budget had a token. At saturation the reader takes each token as it appears, so commits were never
charged, and a busy host still sent 135 GETs/s: 17,000/s for 125 hosts. A commit may now overdraw the budget slightly.

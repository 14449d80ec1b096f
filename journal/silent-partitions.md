# Flushes while a partition of the store is silent

## Problem

[K19](bugs/k19-silent-partition.md) had two cases that added lanes could not fix. Each commit in the silent partition blocks its lane for
good, so 256 lanes last five minutes. And with the descriptor there, no heartbeat succeeds: no lane can be added, and after 2.5 s each commit waits for a
read of the descriptor.

A host that can continue with any of several keys is fenced only if the recoverer blocks them all. So the host must first say so, in a place
that the recoverer reads anyway, and that is in no single partition. Commit objects are such a place.

## Options

| Option | Result |
|---|---|
| Skip a slot, and change nothing else | Loses flushes: the recoverer seals the gap, and the host continues beyond it. The models show it (`RetryUndecidedSlot`, `SkipOnlyWhileDegraded`) |
| Move to a new log, whose descriptor is elsewhere | Not built. A log switch must read the **old** descriptor, or it revives a guest that a forced wake has ended: that is the counterexample of `CheckEvictionOnReattach` in the model `takeover`. It also swaps every head, so a quarter of the disks would stall that need no head otherwise. The new log runs out of lanes as the old one does |
| Announce new lanes in commits | No gaps, but still only 256 lanes, each with a LIST and a seal in a takeover |
| Always allow 8 skips in a row | Every takeover would write 288 seals instead of 32, in nine round trips, and they are never deleted |
| A limit for each lane in every header | Fewer seals, but the recoverer iterates to a fixed point, and the abandonment of a log, which reads no header, cannot fence it |
| Let any commit replace the heartbeat lease | Every automatic takeover would wait 1.65 s after its seals, although the heartbeat lease has then nearly ended |
| **One flag, `is_degraded`, in commits and the descriptor** | Built. Only a log that has it pays |

The last four were compared on paper, and the last was checked in the model `degraded_log`: 1.3, 6.7 and 9.2 million states with a stopped clock, a lost seal and a lost commit. Each of its twelve rules has a counterexample.
[The architecture](../docs/internals/architecture.md#degraded-mode) has the protocol.

## Details

- **A slot is skipped only when no lane is free**, and the oldest goes first. That needs no timeout, and bounds the hanging requests by the lanes.
- **A slot is suspect once 16 later ones have overtaken it**, so an outage of the whole store causes no skip. A slot with a large record that is not durable elsewhere is never skipped, since its upload may only be slow.
  Instead the record is sent again, later each time. Before, a record of over 1 MiB waited for its own slot.
- **The commit after a gap states it.** Otherwise a lost commit would look like a skipped slot. A list of gaps in the descriptor would grow without a bound while that is silent.
- **The recoverer seals each gap**, since a late PUT could otherwise give two recoverers different results. Afterwards lanes have no gaps, so repairs and archives are unchanged.
- **With 8 skips in a row**, a lane is lost once in 260,000 commits if a quarter of the keys are silent. Heartbeats still replace it.
- **An idle host sends empty commits**, because a lease that has ended cannot be regained from commits: their seals may have been deleted.

**Wrong guess.** The first model accepted a commit after a seal, whatever it had skipped. With a deleted seal, that lost a flush in 21 steps. The rule is now `CheckSkippedSeals`.

## Measurements

Twenty guests flush serially with pauses of 100 ms, for 30 s, on four shards with 20 to 200 ms. Two runs each, at a load average of 105 on 32 cores. Before is a release build, after a debug build.

| Paused shard | Flushes before | After | p50 / p99 before, ms | After | All disks woken by force before, s | After |
|---|---|---|---|---|---|---|
| None | 3,611; 3,572 | 3,577; 3,660 | 58 / 156; 57 / 176 | 61 / 149; 56 / 148 | 5.0; 5.8 | 6.7; 6.9 |
| Another than the descriptor's | 2,498; 2,302 | 3,533; 3,475 | 109 / 794; 123 / 667 | 60 / 184; 62 / 185 | 2.9; 3.3 | 6.6; 6.2 |
| The descriptor's | 144; 154 | 3,388; 3,498 | 65 / 25,209; 91 / 26,278 | 66 / 211; 60 / 201 | 4.1; 3.3 | 9.8; 11.1 |

The last columns are of a host that was killed as the shard returned. No flush was lost, and `fsck --verify-data` found nothing. In simulated time, the slowest flush took 166 ms, also with `--put-budget=2000`.

On a store that throttles, six variations of the test `retries_drain_after_the_write_limit_drops_during_gc` had a p99 of 680 to 832 ms, against 652 to 1,194 without the mode.

## Cost

- The takeover of a degraded log takes eight more round trips, a PUT for each gap and eight more for each lane, and then waits 2.75 s. A heartbeat ends the mode within a second of the trouble.
- An abandonment always pays that, for 256 lanes if the descriptor is lost, and [lists them again](bugs/k950-abandonment-misses-truncated-lanes.md).
- An idle host sends an empty commit every 50 ms from 200 ms into a heartbeat until one is answered.

## What remains

| Rest | Why |
|---|---|
| Reads of its packs, and wakes, sleeps and snapshots of disks whose heads it has | No fix is possible: the object exists once, and a head is the only place that decides who holds its disk |
| A takeover | It must seal keys in every partition, for the same reason that the host can use any of them |
| The log is not truncated, so flushes stall once it has four times `--log-size-target`, or the unwritten checkpoints fill the memory | A floor needs the descriptor, and a checkpoint of every disk. Floors and checkpoint tables in commits, and a new id for a pack whose PUT hangs, would lift that. They were not tried |
| A flush of many MiB whose pack is there | The same new id would fix it |
| With the descriptor silent, the lease is lost once no commit succeeds for 1.25 s or more | Only the descriptor shows that no takeover has ended meanwhile |
| The partition has all keys of the log, as one of a range of keys may | No key is left to announce the mode, and a new log needs the old descriptor |

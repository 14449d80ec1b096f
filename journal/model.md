# Model checking the protocol

## Problem

The protocol has no coordinator, so each safety argument is about the order of requests from processes that can pause at any point. The starting design had been checked only for slots, seals and truncation on one disk. Three later refinements changed that argument: a checkpoint can acknowledge a flush, a `Recovered` holder counts as none, and a sealed host re-attaches its disks. GC, forks and resume had not been checked at all.

## Findings

The first six were found by reasoning while the models were being designed, before the commit log was written. The checker then reproduced each one as the counterexample of a removed rule, and passed with the fix.

| Rule | Counterexample without it | Fix |
|---|---|---|
| `ResumeOnlyAfterSleep` | Recovery keeps the attachment id, and resume compared only that id. A daemon crashes with a completed write in memory, its log is recovered, and a resume succeeds. The guest's next flush vouches for the lost write. | The head has a flag that only a holder's sleep sets and every open clears. |
| `SwapHeadWithBrokenChain` | Generation 2 is in the log and generation 1 is not. The recoverer has nothing to publish and skips the head. The old holder's checkpoint of generation 1 lands, which completes its chain and acknowledges 2. The log becomes `Recovered`, and a wake opens generation 1. | Swap every head that has any record above its generation. |
| `FlushThroughOwnLog` | A sealed host opens a new log, and another host wakes one of its disks. An empty flush on that disk succeeds through the new log. | Use the lease and slots of the log that the disk's head names. |
| `DiscardCheckpointOnReattach` | A checkpoint of generation 1 is in flight, recovery publishes 2, and the host re-attaches and retries the old checkpoint. The head regresses. | Build a new checkpoint of the newest cut generation. |
| `KeepRecoveredDescriptor` | GC deletes slot 0 of a `Recovered` log. A slow recoverer seals slot 0 and writes its own seal positions. GC deletes the real seal, and the old host commits there. | A `Recovered` descriptor is final. |
| `WakeToCollectOrphans` | A host crashes with a streamed pack that no flush published. Recovery must not move the watermark, so the pack remains for as long as the disk sleeps. | GC performs a maintenance wake. |

The checker found one case that reasoning had missed, in the scenario that enables every optional action together: a host whose sleep swap has landed but is undecided sees a released head with its own epoch and attachment id, and re-attaches a disk that it meant to give up (`SkipSleepingDiskOnReattach`). No data is lost, but a forced wake is defeated. The same scenario showed that the first statement of the forced-wake property was too strong: a disk that sleeps and is resumed during the recovery is a new open, which competes with the forced wake like any other. The property now refers to the epoch that was forced.

Two checks that looked redundant are not. Re-attachment needs the epoch as well as the attachment id, because a maintenance wake keeps the id and raises the watermark over the old holder's streamed packs. It needs the id as well as the epoch, because a restore can drop packs that the holder's retained changes name.

The design had no rule for the pin of a fork that crashed before it created its head. Releasing the pin by age is unsafe, because the fork may only be paused (`FenceAbsentOwner`). Keeping it leaks the snapshot (`ReleaseAbandonedPins`). The collector therefore creates a tombstone at the owner's head key, which makes the late creation fail. That consumes an incarnation of the name, so the fork's retry needs a new disk id, pin and confirmation (`PinEachAttempt`).

Reasoned but not checked: a recoverer compares the epoch as well as the generation before it reuses a delta (the switch removes both comparisons together), a restore never lowers the generation, and a maintenance wake leaves the resumable flag unchanged.

## Modelling decisions

| Question | Rejected | Chosen |
|---|---|---|
| Scope | One model of everything. Not attempted: the three models have 6 to 16 million states each, and their state spaces would multiply. | Three models with 17 scenarios. Each model assumes what the previous one checks. |
| ETags | Version counters, which make the state space infinite with heartbeats. | A descriptor write resets the recoverers that observed the previous version. Heartbeats need no bound. |
| The lease | A global tick that expires all timers. It omits the runs in which a recoverer's timer has expired and a later heartbeat's has not. | Timers of equal duration expire in start order. |
| Paused pack collectors | Collector processes, each with a saved head. | Every head version adds its garbage to one set, which is equivalent to any number of paused collectors and adds no interleavings. |
| Reclamation | stateright's `eventually`, which misses violations on cycles. Duplicate PUTs that recreate deleted pins are such cycles. | An `always` property that runs a fault-free continuation from each state. It shows that space can always be freed by a full pass, not that a scheduler performs that pass. |

The first fork model was too slow. Three reductions were applied together: fork 0 starts first, a collector pass that can change nothing is omitted, and reclamation is evaluated only when the collectors are idle. Only the first two change the state count. The chain scenario fell from 9.9 to 4.8 million states (57 to 32 s), racing collectors from 8.9 to 3.6 million (46 to 20 s), and retries from more than 60 s to 33 s.

`RecoverOnlyHeadEpoch` had no counterexample at first, which suggested that the rule was unnecessary. The scenario's `sometimes` property failed too, and showed that the bounds were wrong. The violation needs two recoverers: one releases the disk, another host writes it, the sealed host wakes it again on its dead log, and the second recoverer then finds a record of the old epoch.

## State counts

| Model | Scenario | States |
|---|---|---:|
| `takeover` | Lanes, copies and truncation | 1,038,684 |
| | Racing recoverers | 154,307 |
| | Two disks in one log | 2,904,548 |
| | Two successive holders | 666,154 |
| | Repeated wakes on one log | 1,676,794 |
| | Empty-flush lease | 634,579 |
| | Re-attachment | 891,902 |
| | Re-attachment of two disks | 3,397,051 |
| | Re-attachment racing with a wake | 292,262 |
| | Restart and resume | 191,302 |
| | All optional actions, without heartbeats | 1,574,819 |
| `packs` | Streamed packs and compaction | 2,109,177 |
| | Maintenance wakes and re-attachment | 2,677,003 |
| | Snapshots and restore | 1,577,627 |
| `forks` | Chains and deletion in any order | 4,819,372 |
| | Racing collectors | 3,565,127 |
| | Retries and name collisions | 7,920,969 |

The total is 36.1 million states. With the 66 rule tests, `cargo test -p wakedisk-model -- --test-threads 4` took 68 s, 228 s of user CPU time and 1.5 GB (one run, 8 checker threads, 32 shared AMD EPYC cores, load average 32).

Three larger `takeover` scenarios were run once, before `SkipSleepingDiskOnReattach` was added (none of them sleeps), and passed: 2 recoverers with 3 writes, 3 commits and 2 lanes (10,788,815 states, 99 s); re-attachment with 2 lanes and 3 commits (7,247,334 states, 33 s); and two successive re-attachments with truncation (569,736 states, 3 s).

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
| `MaintainToCollectOrphans` | A host crashes with a streamed pack that no flush published. Recovery must not move the watermark, so the pack remains for as long as the disk sleeps. | GC performs maintenance, which raises the epoch and the watermark. |

The checker found one case that reasoning had missed, in the scenario that enables every optional action together: a host whose sleep swap has landed but is undecided sees a released head with its own epoch and attachment id, and re-attaches a disk that it meant to give up (`SkipSleepingDiskOnReattach`). No data is lost, but a forced wake is defeated. The same scenario showed that the first statement of the forced-wake property was too strong: a disk that sleeps and is resumed during the recovery is a new open, which competes with the forced wake like any other. The property now refers to the epoch that was forced.

Two checks that looked redundant are not. Re-attachment needs the epoch (now the wake nonce) as well as the attachment id, because maintenance keeps the id and raises the watermark over the old holder's streamed packs. It needs the id as well as the epoch, because a restore can drop packs that the holder's retained changes name.

The protocol at first had no rule for the pin of a fork that crashed before it created its head. Releasing the pin by age is unsafe, because the fork may only be paused (`FenceAbsentOwner`). Keeping it leaks the snapshot (`ReleaseAbandonedPins`). The collector therefore creates a tombstone at the owner's head key, which makes the late creation fail. That consumes an incarnation of the name, so the fork's retry needs a new disk id, pin and confirmation (`PinEachAttempt`).

Reasoned but not checked: a recoverer compares the epoch as well as the generation before it reuses a delta (the switch removes both comparisons together), a restore never lowers the generation, and maintenance leaves the resumable flag unchanged.

## Log switches and one-swap maintenance

Takeover stalled a healthy host's other disks for 7 s, so the engine gained three shortcuts: a log switch that waits for neither seals nor the lease, a host's recovery of its own log without the lease wait, and a forced wake that proceeds once the head has no holder. Maintenance had also been implemented as one swap instead of the modelled wake and sleep. The engine was written first this time. The checker found no violation in any of the four, and 15 more rules have counterexamples.

All three shortcuts rest on one fact. Seals and the lease wait exist to stop the old holder from acknowledging, so a holder that has stopped by itself needs neither. It has four ways to acknowledge, and each needs its own rule: a record that lands, a slot that an empty flush waits for, the current lease, and a heartbeat response that arrives after the log was abandoned. The last one is the easiest to miss, because clearing the lease's end time looks sufficient.

| Difference between the first model and the engine | Consequence |
|---|---|
| The model compared the epoch on re-attachment; the engine compares a wake nonce. | They stopped being equivalent: an undecided log switch raises the epoch without another open. The model now has the nonce, and maintenance must replace it (`ReplaceWakeNonceInMaintenance`). |
| The model's recoverer swapped the forced disk's head even without records; the engine's does not. | The attachment id then stays, so re-attachment must read the descriptor (`CheckEvictionOnReattach`). The engine does. |
| The model's recoverer swapped a head only for records above its generation; the engine's does for any record. | After the previous change, `RecheckHolder` had no counterexample and looked redundant. It is not: with the engine's condition, a slow recoverer would clear a later holder. |
| Maintenance changes no head before its swap. | Its packs are unprotected unless they belong to the next epoch, and collide with those of a concurrent wake unless their sequences are random. |

The `packs` scenarios grew from 6.4 to 34.5 million states. The likely cause is that a preempted maintenance no longer consumes an epoch, so more of them fit in the same bounds. Compaction was also modelled wrongly, as an option of every checkpoint. The engine copies blocks to a pack of their own, which a later checkpoint publishes and the watermark must not pass (`ProtectMovedPacks`). As a separate step in one scenario, it brought the count down to 15.6 million.

## Modelling decisions

| Question | Rejected | Chosen |
|---|---|---|
| Scope | One model of everything. Not attempted: the three models have 16 to 17 million states each, and their state spaces would multiply. | Three models with 23 scenarios. Each model assumes what the previous one checks. |
| ETags | Version counters, which make the state space infinite with heartbeats. | A descriptor write resets the recoverers that observed the previous version. Heartbeats need no bound. |
| The lease | A global tick that expires all timers. It omits the runs in which a recoverer's timer has expired and a later heartbeat's has not. | Timers of equal duration expire in start order. |
| Paused pack collectors | Collector processes, each with a saved head. | Every head version adds its garbage to one set, which is equivalent to any number of paused collectors and adds no interleavings. |
| Reclamation | stateright's `eventually`, which misses violations on cycles. Duplicate PUTs that recreate deleted pins are such cycles. | An `always` property that runs a fault-free continuation from each state. It shows that space can always be freed by a full pass, not that a scheduler performs that pass. |

The first fork model was too slow. Three reductions were applied together: fork 0 starts first, a collector pass that can change nothing is omitted, and reclamation is evaluated only when the collectors are idle. Only the first two change the state count. The chain scenario fell from 9.9 to 4.8 million states (57 to 32 s), racing collectors from 8.9 to 3.6 million (46 to 20 s), and retries from more than 60 s to 33 s.

`RecoverOnlyHeadEpoch` had no counterexample at first, which suggested that the rule was unnecessary. The scenario's `sometimes` property failed too, and showed that the bounds were wrong. The violation needs two recoverers: one releases the disk, another host writes it, the sealed host wakes it again on its dead log, and the second recoverer then finds a record of the old epoch.

## State counts

| Model | Scenario | States |
|---|---|---:|
| `takeover` | Lanes, copies and truncation | 1,053,226 |
| | Racing recoverers | 155,359 |
| | Two disks in one log | 2,919,397 |
| | Two successive holders | 583,601 |
| | Repeated wakes on one log | 1,861,628 |
| | Empty-flush lease | 634,579 |
| | Re-attachment | 818,761 |
| | Re-attachment of two disks | 3,062,143 |
| | Re-attachment racing with a wake | 218,709 |
| | Log switch | 154,845 |
| | Log switch with lanes and truncation | 177,138 |
| | Log switch racing with a wake | 2,694,295 |
| | Own recovery without the lease wait | 524,605 |
| | Restart and resume | 197,726 |
| | All optional actions, without heartbeats | 2,075,822 |
| `packs` | Streamed packs | 1,517,428 |
| | Compaction and log switches | 1,493,661 |
| | Maintenance and re-attachment | 6,230,334 |
| | Log switches | 4,677,058 |
| | Snapshots and restore | 1,686,404 |
| `forks` | Chains and deletion in any order | 4,819,372 |
| | Racing collectors | 3,565,127 |
| | Retries and name collisions | 7,920,969 |

The total is 49.0 million states. With the 81 rule tests, `cargo test -p wakedisk-model -- --test-threads 3` took 106 s (one run, 6 checker threads at low priority, 32 shared AMD EPYC cores, load average 95). The first version, with 36.1 million states and 66 rules, took 68 s with 8 checker threads at load average 32.

Three larger `takeover` scenarios of the first model were run once, before `SkipSleepingDiskOnReattach` was added (none of them sleeps), and passed: 2 recoverers with 3 writes, 3 commits and 2 lanes (10,788,815 states, 99 s); re-attachment with 2 lanes and 3 commits (7,247,334 states, 33 s); and two successive re-attachments with truncation (569,736 states, 3 s).

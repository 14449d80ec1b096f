# Engine layers

## Problem

At f96b031, 32 files of the engine formed one import cycle around `Context`, a struct that held every service and that each of them extended with methods. Any code could reach any state: the committer reached the prefetch window through the fetcher, the pack writer wrote into the collector, and the log called `Engine`. Packs were read by five separate GET call sites. A background task that returned went unnoticed.

## Decision

Components in layers, each given what it uses (`docs/architecture.md`). The upward references were removed as follows.

| Reference | Replacement |
|---|---|
| Heads and descriptors asked the fetcher how many copies to send | `pacing::HedgeBudget`, which all three share |
| The pack writer told the collector of each upload | The inventories belong to `PackStore`; GC registers a disk there |
| Disks called GC's compaction to move frames | `packs::rewrite` |
| Heartbeats and takeover called GC to delete slots | `log::LogCleaner`, over `bucket::Deleter` |
| The log imported a disk's `Progress` | It belongs to the log |
| Heartbeats asked `Engine` for its disk count | A closure in `LogWriter` |
| A disk spawned its own collection | The wake does |

The 168 integration tests of the engine passed with no change but one type's name. Speed was not measured for this change alone.

## Options not taken

- **A trait for each component.** Each has one implementation, and the simulator replaces the store beneath all of them.
- **A crate for each layer.** The compiler would check the direction, but most internal items would become public. A test over the source's tokens checks it instead, and also finds cycles within a layer. It reads tokens, not a syntax tree, because paths also occur inside `select!`.
- **Forwarding every disk operation from `Engine` to `DiskManager`.** It would repeat some twenty signatures. `Engine` implements `Deref` instead.

## Hashes

GC divided the disks among hosts with FxHash over `std::hash::Hash`. Neither promises the same value in another build, and hosts that disagree leave some disks to nobody. It now uses XXH3 over explicit bytes, with test vectors from the reference implementation. While a cluster mixes this with f96b031, some sleeping disks are examined twice and some not at all, which only delays their collection.

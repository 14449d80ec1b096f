# Prior art: commit and fencing on object storage

## Problem

A flush must become durable in about one request to the store, many disks must share that request, and a paused host must not be able to acknowledge anything after a takeover. The bucket is the only shared state. This entry records how other systems solve parts of that problem, and what wakedisk takes from each. None of them was run for this entry, and round-trip counts are inferred from their protocols.

## Read at the source

**SlateDB** ([RFC 0026](https://github.com/slatedb/slatedb/blob/2e37f6e87b7ae55b98d76799ea8411888e6ef03a/rfcs/0026-garbage-collector-boundary.md), a draft). A metadata update commits by creating the next numbered object. The RFC describes the flaw in that scheme: after GC deletes a number, a writer that was paused can create it again and see success. The remedy is a boundary object that GC raises before it deletes, and that a writer reads after each create, at the cost of a second round trip.
wakedisk takes the numbered create as its commit, and the order "raise the floor, then delete". It avoids the second request by keeping one seal in each lane forever. The old writer never skips a slot, so it must reach that seal.

**Neon** ([RFC 025](https://github.com/neondatabase/neon/blob/0cf5619e4a9f10b9095afc0f56a7bed82ed7c11b/docs/rfcs/025-generation-numbers.md), first part). The design assumes no conditional writes. A control plane issues a number for each attachment, and every key contains it, so two writers never collide. Before a deletion, a node publishes an index without the object and asks the control plane whether its number is still current.
wakedisk puts the epoch in every pack key for the same reason, which makes an old holder's uploads harmless. The head's compare-and-swap replaces the control plane, and the watermark in the head replaces the validation call, so any host can collect.

**Chroma wal3** ([README](https://github.com/chroma-core/chroma/blob/00e6c0962ab5b01b4f4dad9f496614ca47cd216d/rust/wal3/README.md), an early version, first part). An append uploads a fragment and then replaces a manifest with `If-Match`: two round trips. In that version, safety requires writers to finish within the GC interval.
A wakedisk checkpoint has the same shape. It runs in the background because two round trips for each disk are too slow and too costly for a flush. The timing assumption is not taken: a paused process may resume at any time.

**Ceph RBD** ([exclusive locks](https://github.com/ceph/ceph/blob/62b00127513c60a1a99b149ab4878ee11763f4fd/doc/rbd/rbd-exclusive-locks.rst)). A client that takes over an image first has the storage nodes reject the old client, waits until that is in effect, and only then breaks the lock.
wakedisk keeps that order: seal every lane, then swap the heads. In both systems the fence applies to the old client process, not to one image. In wakedisk, re-attachment reduces the effect on that process's other disks to a stall.

## Second-hand

These statements come from a survey made before wakedisk was designed. Their sources were not reopened for this entry.

| System | Commit and fence | What wakedisk takes |
|---|---|---|
| BookKeeper | Recovery marks a ledger, fences enough storage nodes to deny the writer a quorum, reads the tail and closes the ledger. | The states `Active`, `Sealing` and `Recovered`; racing recoverers; an unacknowledged write may survive. |
| HBase | All regions of a server share one log, which recovery fences and splits by region. | One log for each host, read once and split by disk. |
| AutoMQ | One log for each node with many PUTs in flight, acknowledged in order after a read that confirms ownership. | Concurrent PUTs. Lanes remove the ordering between them, and seals remove the read. |
| WarpStream, Kafka KIP-1150 | Many partitions share an object, and a separate metadata service orders the objects. | Shared objects, so that the PUT rate follows hosts and not disks. Records carry their parent generation, so no service orders them. |
| OSWALD | Numbered log objects, and a check of the GC watermark after each write. It has a formal model. | Modelling GC together with fencing. |
| Delta Lake, Iceberg | Data files first, then one atomic metadata write. Unreferenced files are deleted after days. | Immutable data under one swapped pointer. A commit that timed out may still land, so nothing is cleaned up while a swap is undecided. Retention time is not used for safety. |
| ZeroFS | A flush is durable in the bucket after about three sequential writes, shared within one filesystem. | The same guarantee is the goal, in one round trip and shared across disks. |
| GlideFS, LSVD, Tigris Cloud Disk in its default mode | A flush reaches a local device, and the upload follows. Losing the host loses recent flushes. | Packing many blocks into one object, forks, and prefetch for boot. The weaker flush is not taken. |

## Conclusions

- Create-if-absent remembers nothing about a deleted key. A commit needs either a read after the write or a fence that is never deleted. Permanent seals cost one small object for each lane of each recovered log, and save a round trip on every flush.
- With several PUTs in flight, one fence is not enough. Each lane has one PUT in flight and gets its own seal.
- The survey found no system that fences one tenant inside a shared log with only an object store. wakedisk seals the whole log too.
- A flush with nothing to write touches no object, so no fence can stop it. That case needs a lease or an extra slot. [model.md](model.md) records the checks of both.

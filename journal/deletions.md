# What justifies each DELETE

[K24](bugs/k24-stale-head-and-shortcut.md), [K25](bugs/k25-shared-inventory.md), [K26](bugs/k26-holder-deletes-seals.md) and
[K34](bugs/k34-corrupted-listing-of-pins.md) were one mistake: a delete relied on a read that was stale, corrupted or another's.
This is every delete of the engine. A delete can arrive at any later time, so its reason must hold for ever.

A listing that only **proposes** keys needs no confirmation: each key is judged by itself, so a wrong one is absent or garbage too.
A listing from which an absence is concluded is **confirmed**. Whatever cannot be read keeps its objects.

## Packs

| Object | Reads | Why they suffice |
|---|---|---|
| A disk's own pack (`extract_garbage`) | One version of the head, its pages of snapshots, and the usage pages of all its manifests. A listing proposes | The pack is below that version's watermark, so no later version or record names it. Pages are immutable and have checksums. An unreadable one stops the collection |
| An inherited pack (the same) | That version, then the tombstones that name it as their successor. Every run is a root | A later version, and any fork of it, references a subset of these inherited packs. A transfer is never undone while the tombstone has packs. A newer or wrong shortcut only hides an ancestor, whose packs are then kept |
| A tombstone's pack (the same) | The tombstone, then a confirmed listing of its pins, then its own swap that drops the unpinned snapshots or the successor | No pin is confirmed after the tombstone exists. The successor is dropped only if a confirmed listing shows no pin that is needed, or no pack |
| A pack above the watermark (`extract_unflushed_garbage`) | The holder's head, unflushed extents and limit, taken together | The head has all its records, and the pack is below the attachment's own first pending upload. A later attachment's packs have a higher epoch, and a recoverer's are excluded. A re-attachment keeps only those extents |
| A page of snapshots (`list_garbage_pages`) | One version of the head and its directory. A listing proposes | A page's id has the `swap_count` of the only swap that can publish it, and that is no later than this version |

Each awake collection has its own inventory and roots. The host adds only uploads to an inventory, which proposes them like a listing.

## Roots

Dropping a root is no DELETE, but makes packs garbage. The holder applies such an edit to its current head, not to the one that was read.

| Root | Reads | Why they suffice |
|---|---|---|
| A marked snapshot | A version with the mark, then a confirmed listing without a needed pin | The mark is permanent, and a later pin's confirmation sees it |
| A snapshot's previous manifest | A version with that manifest, then such a listing | A later pin's confirmation sees the new manifest. The edit [names the manifest](bugs/k113-delayed-release.md) |

## Pins

| Object | Reads | Why they suffice |
|---|---|---|
| A fork's pin, by GC (`check_pin`) | The pin, then the head at its key, through undeletes | That head has another id, or is a tombstone without snapshots or successor. Both are permanent. An absent head is first fenced by a tombstone |
| All pins of a tombstone (`delete_tombstone_pins`) | A version without snapshots or successor | Nothing can name its packs or its ancestors' any more |
| A fork's pin, by the fork | Its failed confirmation, or the other head that took its key | The pin's owner id belongs to this attempt, which creates no head |
| An export's pin, by GC | The same ETag for `--gc-grace-period` | It is the only delete that uses a clock. A wrong one fails the export, which reads the snapshot for each request |
| An export's pin, on request | The pin | It is readable and an export's, and a key never changes its kind |

## Logs

| Object | Reads | Why they suffice |
|---|---|---|
| A slot below a floor (`follow_floors`, `sweep_leftover_slots`) | The host's own successful swaps of its `Active` descriptor | Floors only rise, and every recoverer reads that version or a later one. Seals are at or above the floors |
| A slot of a dropped lane group | Two such swaps, of which the first has the group or a newer one | A group never returns |
| A superseded checkpoint table | Such a swap that names another table | Table numbers are not reused |
| The slots, tables and marker of a recovered log | Its `Recovered` descriptor, then the heads of its damaged disks. A listing proposes | That state is final and names the seals, and no head names the log again. An unreadable head keeps the slots |
| Its slots in a log store | The same, and a [witness](bugs/k06-gc-in-a-copy.md) | Each lane first gets a seal, and a small object goes only if its header shows a commit |

Cordon markers are deleted on request, and probe objects have random keys.

## What the audit changed

- Three listings were unconfirmed: see K34.
- `extract_garbage` took a pack of any disk outside `disk_ids` for garbage. It now keeps it.

## What remains assumed

- A listing does not omit the same key twice in a row, and a GET does not miss an object that exists.
- The clean-up of a log store trusts a listed size to tell a commit from a seal. A corrupted size can cost a lane its first seal
  if it has several. A write that replaces that seal still needs the lease or an `Active` descriptor to count.

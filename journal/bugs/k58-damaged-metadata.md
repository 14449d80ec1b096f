# K58: one damaged head or snapshot directory failed requests for intact data

Independent tests of the lifecycle and the API found it by flipping one bit.

| Damaged | What failed | Fix |
|---|---|---|
| A head | `list`, `list-deleted` and `drain`, on every host | They skip it, and report its name. A disk whose log has a damaged descriptor is listed with its holder |
| An old tombstone | Every command on a later disk of that name | A lookup lists the incarnations, as for an absent one |
| A snapshot directory | An export of the current content, and a restore to a snapshot in the head | The edit is repeated without pages, unless it needs them to show that a name is unused |

**Removal.** `delete --purge --damaged` replaces the damaged heads of a name by final tombstones. The obvious version loses data:
GC keeps a pin while its owner's head is unreadable, but releases it for a tombstone, and that pin may keep the packs of the
disk's own forks, or of the disk that a damaged redirect leads to. So the command first reads every head, and refuses if a
disk that needs its ancestors has an unreadable parent or pin owner. GC itself is unchanged.

**Cost.** That scan. The packs of such a disk stay stored, because only its head had their id. `fsck` names their prefix.

**Tests.** `crates/engine/tests/integration/damaged_metadata.rs`, and `purges_only_a_damaged_head_and_frees_its_name`
for the command.

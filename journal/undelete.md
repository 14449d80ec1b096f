# Undelete

## Problem

In 0.1.0, `delete` was one irreversible swap, and GC removed the packs two seconds later. One wrong name in a script
destroyed a disk that had lived for months. The name must still be free at once, so by the time of an undelete it may
have newer incarnations, and the disk may have to return under another name.

## Bringing the disk back

Only the last option was built. The others were rejected on paper, so they have no figures.

| Option | Result |
|---|---|
| Swap the head back to `Live` | It races with the create of the next incarnation, which is another key, and gives two live heads. It cannot rename. |
| Fork the deleted disk | The new disk needs a pin for each of up to 10,000 snapshots, and each undelete adds an ancestor. |
| Make names point to heads that are keyed by disk id | Every wake needs one more round trip, and every head of format 1 has to move. |
| Move the head, with its disk id, to the next incarnation of a name | Three PUTs for any size and number of snapshots. Packs, pages and pins are keyed by disk id, and stay. |

The move spans two keys without a transaction. The source's swap selects one destination, and the create-only PUT there
decides the outcome, which anybody can then record in the source. Pins and parents name the old key, so the source stays
as a permanent redirect. Guest I/O, first reads and takeovers send the same requests as before.

Three consequences were not obvious:

- A soft-deleted head keeps the names of its snapshots, so a fork's confirmation has to check the state. Before, a
  delete removed all names, and the rule `ConfirmParentIsLive` needed no code.
- A host that was taken over can still have the disk open under its old name when it wakes it under the new one. The
  log and the inventories are keyed by disk id, so the wake first lets the old instance close.
- A disk with a damaged record cannot be retained: its undelete would silently lack an acknowledged flush.

## Measuring a day

| Option | Result |
|---|---|
| Compare `deleted_at` with the collector's wall clock | A slow clock on the deleting host, or a fast one on any collector, purges at once. |
| Compare the store's `Last-Modified` times | Safe against hosts' clocks, but a new requirement on every store. |
| Wait for 24 hours on the collector's monotonic clock | Never early, but a fleet that restarts daily never purges. |
| Deduct monotonic time from a counter in the head | Never early, and a restart loses at most one interval. Chosen. |

The interval is an hour, so a deleted disk costs about 24 PUTs, and a GET in each pass. By calculation, 100,000 deletes a
day add 28 PUT/s to a fleet; an interval of 15 minutes would add 111.

## Repeated purges

`delete --purge` could have meant "the live disk, or else the newest deleted one". A repetition after a lost response
would then destroy an older disk of that name. It therefore reaches only the name's last incarnation, and others need
`--id`.

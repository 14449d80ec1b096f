# Filters and requested passes that do not read the fleet

**Problem.** Each page of `list --label` or `--state awake` took under a second, but covered only 1,000 names, so a whole listing of two million disks took 2,000 pages.
`wakedisk gc` examined every name ever used.

## Labels

| Option | Why not |
|---|---|
| The labels' hashes in the key of `live/` | No further PUT, but a listing still covers the whole fleet, and the key changes with the labels |
| An entry that stays until the disk is deleted | A label such as a timestamp leaves one for each value |
| A random nonce for each label, as in `held/` | An auditor cannot tell the entry of a pending swap from an obsolete one |
| **The number of the swap that set the labels** | Chosen. Once the head has reached that number, the swap is decided, as for pages of snapshots |

One number for all labels keeps the head small, and makes a change write up to 16 entries. A fork writes them beside its pin, with copies. The model found nothing
new in a finalized bucket. Before that, 0.4.0 resets the number to 0, so an entry of version 0 is kept until then.

With several labels, the page that reaches furthest is the sparsest index's, and the others prune it as far as they reach.

## States

`held/` already has the awake and the suspended disks, but by host, and pages are in the order of names. A page therefore merges one LIST for each host. The running hosts
only divide the keys: the gaps between them are searched too, since the host of a suspended disk has no open log. An index by name would save those LISTs, for a PUT in each wake.

## `wakedisk gc` and `fsck`

`gc` examined tombstones for their late uploads. It now lists what exists instead, and searches the tombstones only if an object's disk id is in no indexed head.

`fsck` still lists `heads/`. An empty disk whose entry is lost has no other trace, and finding that is the check's purpose. It takes three LISTs for 1,000 purged
names, divided among the hosts, against 2,000 requests or more for 1,000 disks.

The check of a label's entry is one more GET for each disk. With it, four hosts checked 798 disks/s each, against 893 to 1,025 before. Both are about 14,000 reads a second
in all, so the store rather than the hosts seems to set the rate. At its limit of 22,000, any number of hosts could check 5,000 such disks a second. Two million
took four hosts 673 s, with 0.55 cores each.

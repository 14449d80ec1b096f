# Attributing stored bytes

## Problem

The docs recommend `stored_bytes` for billing, and it counted the packs that a disk owns. A purged parent transfers its packs only to a sole
fork, so with two forks they counted for no disk. A retained disk had no usage at all, although it keeps its space for a day.

## Options

| Option | Result |
|---|---|
| Report those packs only as a total of `fsck` | No tenant's sum has them, so a purge avoids the bill |
| Divide them evenly among the forks | Each disk's usage has to list and check all pins of its parent, which is quadratic for a bill. Every purge changes every sibling's figure |
| Divide them by each fork's live bytes | The same, and it reads every sibling's usage pages |
| Record an heir in the tombstone | A new stored state, which GC has to move whenever that fork is purged |
| **Count them for the first fork, in the order of the pins, that has a live or retained descendant** | Chosen. It stores nothing, and usually takes one page of pins and one sibling's head for each purged ancestor |

The sum is exact, but one fork carries all of it. `purged_ancestor_bytes` names that part, so a bill can spread it. A fork is
stable in that role, because a purged disk gets no new pin.

A test purges random trees of 12 forks, and compares the sum with the bucket after each step. The simulator does so at the end of each seed.

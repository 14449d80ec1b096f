# Retiring a group of log servers without checkpoints

## Problem

Any change of a host's group checkpointed all its disks within 5 s. At [full size](time-budget.md), on dfededc3, the hosts replaced 477 slow members in 46 s of
steady load, which raised the checkpoints from 4,900 to 9,000 PUTs/s. Beside 1,000 sandboxes a second, the loss of a zone began a feedback loop: 692 changes, 7,600
checkpoints/s on a store that accepts 14,000 writes, and no recovery until the limits were lifted.

The checkpoints were never needed for the records, which two servers still have. They were there for the *next* fault. A takeover of the group A, B, C must cover every pair
of members. With C lost it needs both A and B, so the host and a second zone would block its disks, and a rolling restart would leave no continuous member. The first
version did not tell this case from a harmless one, because that "would need the health of servers that the host no longer uses".

## Options

| Option | Cost of a change at full size, for each host | Outcome |
|---|---|---|
| Checkpoint every disk | 800 PUTs or more | Replaced |
| Send the records to the new group | 350 to 700 MB to each member, by calculation, while a zone's load moves to them. The host has only the blocks, so it would compress them again, or keep 500 MB more | Not built |
| Copy between servers | The same bytes, and servers would need each other's credentials | Not built |
| Do nothing | None | Right while all members run. After a loss, a second one blocks the disks for a minute instead of 5 s |
| **Remove the lost member from the group** | One heartbeat, which is sent anyway | Chosen, with the previous row |

The host sends every batch to all members, and sees each answer. If A and B have confirmed all of them, the group is indistinguishable from one that only ever had
those two, and is published as such. That is the stored format of 0.5.0, whose takeovers read it unchanged. The health of unused servers turned out to be known already: each
answers a request for its status every second, with an id of its process.

Checkpoints remain for a group that is left with one member, or whose second member lacks a batch, and for the groups before the newest ten.

## Details that were not obvious

- **A removed member's stream is deleted only with its group.** A deletion names no incarnation, so after an exchange of addresses (K564) it could reach a remaining member.
- **"Has not failed, and has no request in flight" is no proof** that a member has every batch. A failed answer is counted and acted on in two steps, and a heartbeat can fall
  between them. The host counts confirmations instead.
- **A member that was dropped for its silence is not lost** if its process answers again. A group of two, whose members have every acknowledged batch by definition, then needs nothing.
- **Retired streams counted as a server's load** for a minute instead of 5 s, so hosts would have kept leaving a server that they had already relieved. A server now counts only
  streams with a batch or check in the last 3 s. One of 0.5.0 counts them all, which only unbalances it.

## Gain

By itself, on one busy machine: four hosts with 200 disks and 400 flushes/s each, and 12 servers of which a zone's four are stopped. Three alternating runs.

| PUTs/s in the 15 s | Before the stop | After it |
|---|---|---|
| dfededc3 | 52, 52, 52 | 109, 111, 119 |
| With this change | 51, 51, 51 | 59, 63, 62 |

At full size, together with postponed checkpoints and [fewer changes](log-server-selection.md), steady load took 3,300 PUTs/s instead of 9,000, and the survivors' checkpoints beside
sandboxes were 95,000 instead of 382,000, in a recovery that was also shorter.

A host of 0.5.0 recovered every flush of a shrunk group after the loss of the host and a second server, in 0.7 s and with servers of either release.

## Tests

Each test in `rules::retired_groups` fails with its mechanism disabled: with checkpoints for every retired group or for none, without the removal, with the removal from an active group or beside an
incomplete member, without the limit on groups, and with retired streams counted as load.

The simulator removes a member in 54 of 200 seeds with log servers. Its takeovers are weak for the rule `ShrinkOnlyToCompleteMembers`: without that, none of 600 seeds lost a flush, since the incomplete member must also be the only one
that a takeover reads. So it checks each swap that removes a member against the batches that have reached the others, which fails 3 of 200 seeds without the rule.

## Cost

A takeover fences up to 16 groups instead of 8. A restarted server keeps its old stream, untruncated, beside the new one until the regular checkpoints, so its use of space can
double for that long. If it then refuses a batch as full, the two others carry the flushes.

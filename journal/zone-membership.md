# Which log stores belong to a lane group

Since [K2](bugs/k02-silent-zone-hides-loss.md), a group always has three members, and every failure hurries checkpoints.

## Problem

A failed store was only excluded from its group, and the group was replaced when the store returned. A takeover needs all
members but one, so a store that stayed down used up that allowance for ever: with the host and a second zone lost a month
later, even checkpointed disks were `damaged`, although the third zone had every record.

The opposite fault had the same root. A store that accepted markers but hung on a fifth of the commits returned at once,
and each new group had every disk checkpointed each second: 13 times the usual checkpoints with 300 disks.

## Choice

| Change | Reason |
|---|---|
| A group with a failed member is replaced by one of the two others | A takeover then needs either of them |
| The last of the three groups is kept for such a replacement | A returning store must not block it |
| Checkpoints are hurried only while some member's marker cannot be read | A store that only refuses commits has lost nothing. Neither has a group that is retired because a store returned |
| From its second failure, a store stays out for 4 s, doubling up to 5 minutes | Each return costs hedges and three markers. Without a quorum the wait is skipped, so a broken link to all zones does not count against them |

Rejected by calculation: at most one hurried round per checkpoint interval, for all stores together. Zones that fail in turn,
5 s apart, would then find no free group, and flushes would go to the main bucket.

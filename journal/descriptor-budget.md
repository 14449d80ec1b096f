# A budget for file descriptors

## Problem

The store's classes could take 43% of `RLIMIT_NOFILE`, the API 37%, and guests all of it. Guests never release a descriptor, so once they had the store's, the host
[stalled for good](bugs/k620-descriptor-exhaustion.md).

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Fixed shares that add up to the limit | With the present shares, guests get a fifth: 2,000 NBD disks at a limit of 20,000. Smaller shares slow the takeovers of hosts that have few guests |
| Thresholds on a descriptor's number, which the kernel assigns lowest first | It needs no accounting, but a burst of store connections takes the numbers of guests that are already admitted |
| One permit for each descriptor, also in the store's transport | A commit would queue behind scans, with its timeout running |
| **Guests reserve theirs, and the others' existing limits follow what is left** | One counter. The store and the API together leave a fifth of the rest to journals, commits, peers and log servers |

A wake may raise the reservations to half of the limit, and an existing export to three quarters. The difference is for what a wake cannot know: a second connection, or
a VMM's further queues and memory regions. Each listener keeps the reservation of one connection, so others' connections cannot lock its guest out. A device's
reservation never shrinks, so a guest can always repeat its setup after a reset.

Resumptions and adoptions are never refused. They can plan more than half of the limit, after an upgrade from 0.5.0 or with a lower limit. [Only descriptors in use then count](bugs/k941-idle-exports-lock-out-guests.md),
and the connections beyond three quarters wait in their listen backlog, with a warning.

## Limits

- Connections of other hosts, and to them, have no limit of their own. They end with their requests, or when they have been idle.
- The store's idle connections and the API's existing ones are not closed when guests reserve more. The former expire within 15 s.
- Each store of a host has its own concurrency limits, and all follow the same count.

# GC's queue, clock and audit

## Problem

Every host listed every head in each pass, and a purged name stays in that listing for ever. Measured on 0.4.0 with 100,000 purged
names, a disk with a retention of 1 s was purged after 203 s. A host whose passes never pause sends 6.3 LISTs a second, $83 a month. The
shares hashed the log id, and the timers were in memory, so a restart examined everything again, and each retained disk took a PUT an hour
to store its progress. An idle awake fork read its parent every 5 minutes, which for 800 of them is $2.80 a month by itself.

## Where the work is kept

Only the chosen options were built. The figures of the others are computed, for 125 hosts and 1,000 lifetimes a second at S3's prices.

| Option | Result |
|---|---|
| Passes over the index of live heads | Does not grow with history, but 2,000 LISTs a pass are $86 a month and host, and the index has no ETags to skip by |
| One object for each event, in hashed shards that hosts own | A PUT for each fork, sleep and purge. One host with 64 shards polls 64 prefixes: $2.80 a month at one poll in 5 minutes |
| A range of the keys for each host, on a ring | One LIST, but the largest range is about five times the mean, which is above a host's capacity |
| **One queue in the order of due time, whose batches are claimed by a swap** | One LIST for each poll. No membership, so no host without GC, with an unrecoverable log or with a new log id can hold a share |

Entries are written in batches up to 2 s later, except that of a deletion. That one is sent beside the swap and awaited, because a user
who purges a disk expects its erasure even if the host dies next. It costs one PUT for each purge.

## Timers

A wall clock must not decide a purge, and timers in memory need a stable owner, which the queue no longer has.

| Option | Result |
|---|---|
| Due times on the wall clock, as a hint | A host whose clock is a year ahead claims every batch, and defers it by a year |
| Each host times every batch in its listing | A day of retained disks is 36,000 batches, so each poll takes 36 LISTs |
| **A clock in the bucket** | One PUT a minute for the whole cluster. A deadline is a number, and no head is swapped to count its retention down |

The first draft started a timer at the clock's current value. That purges early: a writer may already have measured most of a step, or an
hour if it was stalled. Hence `max_step` and the start at the upper bound, which makes each timer up to 150 s late. The second draft
counted each step from the response to the previous swap. That loses about 70 ms a minute, or 50 minutes of a 30-day retention, so the
writer now counts the swap's duration, up to a bound that the timers include.

## One LIST for a lifetime

A purge listed the packs, the pages of snapshots, the pins twice, and then everything of the parent. A flag in the head now says that the disk never had a
snapshot, and the parent is examined only if the fork's snapshot is deleted. The first holder of a disk knows all its packs, so
neither it nor the examination after its sleep lists them. The price: a parent whose last fork of a named snapshot is gone is compacted
only by the audit.

A swap of a tombstone was charged as 10 operations, which with the other requests allowed 6 purges a second. It now counts as one, and the default
rate rose from 200 to 300.

## Idle holders

Backing the polls of the parent and the pins off to an hour would have delayed erasure by as much. Instead, whoever changes them leaves a
notice in the queue, with the holder's log in its key. Every host lists that prefix anyway, and any host deletes an overdue notice.

## What went wrong

- Duplicates. The audit cannot know whether a disk has an entry, so an entry that renews itself for ever would multiply. Each entry
  now ends: it names an epoch or an expiry, or counts its failures.
- A test of compaction began to fail with one seed, in which 40 s passed without a compaction. The guess was a shifted random sequence,
  and it was, but it exposed a defect: a snapshot that was deleted just after the check of the pins made every pack immovable. With that
  fixed, the peak space of ten seeds fell from 2.8 to 4.3 times the disk to 2.4 to 2.7.
- Two defects were found by an independent test. The entry for a snapshot's expiry was dropped if the head still named a recovered log. And a timer for each
  ETag restarted the retention of a disk whenever GC itself merged it.
- Deleting a batch, which has no precondition, cleared the report that validations are too slow.

## Measured

On a shared machine with a load of 50 to 150, which made the latencies of intervals 3, 9 and 10 worse.

`wakedisk bench churn --hosts 2 --rate 20 --duration 48m --intervals 12 --retained 10 --host-arg=--delete-retention=2m --host-arg=--cache-size=256M`
ran 115,200 verified lifetimes on the standard store, with 0.7 to 0.8 cores for both hosts:

| Interval of 4 minutes | 2 | 4 | 6 | 8 | 10 | 12 |
|---|---|---|---|---|---|---|
| Start, p50 / p99 in ms | 504 / 731 | 510 / 792 | 500 / 722 | 506 / 743 | 531 / 2,210 | 489 / 756 |
| Live objects | 6,843 | 6,887 | 6,905 | 6,939 | 7,142 | 6,893 |
| Collected per second and host | 19.7 | 20.2 | 20.0 | 19.9 | 20.2 | 20.0 |
| Memory of a host in MiB | 368 | 378 | 417 | 425 | 469 | 500 |

Everything was free 300 s after the last delete, of which 120 s were the retention. GC took one LIST for each lifetime. At `--rate 25`
for 40 s, each host collected 25.1 purges a second with default settings.

**The memory is not level.** It grows by about 3 KiB for each lifetime. The likely cause is the cache of pages, which keeps those of purged
forks until it reaches its 256 MiB: with `--page-cache-size=2M`, one host stayed between 333 and 360 MiB during its last 15,000 lifetimes. No run was long
enough to fill the default cache.

An idle host with 800 awake and 7,200 sleeping forks sent requests worth $1.34 a month on S3, apart from those for logs and heartbeats. That is
`collection_cost::idle_host_spends_less_than_two_dollars_a_month` at this size, counted over a simulated day, with the default intervals of the queue and the audit.

### The memory is the cache of pages

A second run, of an hour at `--rate 12` with `--page-cache-size=32M`, had 86,400 lifetimes and recorded the two kinds of memory apart. Cells are MiB, the mean of both hosts.

| Minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| Anonymous | 191 | 213 | 228 | 228 | 236 | 233 |
| File-backed, at most | 49 | 45 | 45 | 45 | 45 | 45 |

The growth was anonymous, about 2 MiB a minute, and ended after 40 MiB, about the size of that cache. The default cache would take four hours to fill at this rate, which was
not run. Starts stayed between 303 and 327 ms at p50, and the live objects between 4,325 and 4,891.

With two million disks and 800 awake ones, an idle host sent one PUT and one LIST a minute for GC from ten minutes after the wakes on: $0.45 a month, before its first audit.
A first measurement said $139, because it included the queue entries of the 1,000 imports that had filled the store. A host without any peer also lists the logs every 4 s, for $3.20.

A bounded cache of dead pages is still waste, so a purge notice now removes the disk's decoded pages. A third hour, with the default page cache and 86,400 lifetimes, on a machine with a load of 40 to 170:

| Minute | 5 | 15 | 25 | 35 | 45 | 55 | 60 |
|---|---|---|---|---|---|---|---|
| The larger host's memory, MiB | 249 | 249 | 264 | 255 | 258 | 263 | 262 |
| Start, p50 / p99 in ms | 313 / 493 | 305 / 480 | 304 / 498 | 301 / 474 | 299 / 475 | 300 / 481 | 294 / 478 |
| Live objects | 4,466 | 4,442 | 4,316 | 4,153 | 4,563 | 5,180 | 4,680 |

That build did not yet have the [further copies](starts.md#the-sleeps-copies-and-a-fourth-for-the-creation) of sleeps and creations.

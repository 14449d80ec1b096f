# Validated deletion

## Problem

GC decides from one version of a head, and its DELETE is queued, paced and retried for any time. If the bucket is restored
meanwhile, that DELETE removes what the restored heads reference ([K275](bugs/k275-delete-in-restored-bucket.md)). 0.4.0 wrapped the store in a guard of
563 lines that guessed whether a restore had happened, and then refused every DELETE until a restart. It guessed wrong both ways: it
missed restores ([K327](bugs/k327-restore-of-recent-snapshot.md)), and stopped deleting without one (K311, K312, K325, K373), while `gc_errors_total` stayed at 0.

The wrong question was "has the bucket been restored?". A DELETE only needs to know whether its own object is garbage now.

## Options

Each assumes that a restore keeps the store unavailable for longer than a lease of 2.5 s, since a bulk DELETE has no condition.
Only the last was built; the others' figures follow from their steps.

| Option | Added to each round of deletes | Result |
|---|---|---|
| A delay, or one heartbeat, between the read and the DELETE | Up to 1 s | Loses data. A backup that has the last heartbeat accepts the next one |
| Read, heartbeat, read again, heartbeat, and DELETE under the heartbeat lease, as Neon's deletion queue does | A GET for each head, and 1 to 2 s | Safe in an enumeration with one restore. Every collection, inventory and queue must end with its log. A purge has up to three rounds |
| The same, with a whole second collection as the second read | Twice the LISTs | Needs no list of the heads that matter, but LISTs are GC's dearest requests |
| Read and DELETE within one unbroken run of heartbeats | Nothing | At a latency of 1.2 s every lease lapses before the next heartbeat is answered, so nothing is ever deleted |
| **Read the deciding heads directly before each attempt, and send it within 2.5 s** | A GET for each head, and one round trip | Chosen |

The plan was the second row. Its enumeration showed the shortcut: it assumes that no restore falls between the last heartbeat
and the DELETE, and the same assumption about a read makes the heartbeats unnecessary. Giving the lease to the read needs the
same GETs, no wait, and no state. It does not depend on a log, so a host that retires its log still cleans up, and `--no-lease`
changes nothing. It also covers repeated restores. Where the assumption fails,
the exposed window is a round trip instead of a heartbeat interval. `wakedisk gc` still deletes before it returns, and reports
only what is gone.

| Object | Precondition |
|---|---|
| A disk's packs and pages of snapshots | The version of its head |
| Inherited packs | Also the versions of the ancestors that transferred them |
| A pin | The version of the head that released it, or an abandoned export's own pin |
| Truncated slots and checkpoint tables | The host's descriptor. A heartbeat counts as the read, so truncation normally sends no GET |
| A recovered log | Its descriptor is `Recovered`, and no damaged disk names it |
| Records in log stores | None: they are not restored with the main bucket |

An awake disk's head changes with each checkpoint, so equality would never let a busy disk's garbage go. A higher `swap_count`
is no proof either, as the model shows: another host can swap a restored head past it. A later version passes with the
same holder and epoch, or while the host's heartbeats have had no gap since its read. The first version lacked the second case, and collected the
disk again instead. That never ends for a disk that is woken and slept faster than it is collected.

The `restore` model allows any number of restores. The read happens after the request has its permit,
because a throttled write of GC can wait seconds for that.

## A swap outlives its reads too

A swap is conditional on its head, which looked sufficient. But the head can be the same in the backup while the rest differs.
Two cases lose data, and neither was a listed bug:

- Compaction uploads packs, and its swap publishes them after the restore has removed them.
- GC finds no pin on a deleted snapshot, and its swap drops the snapshot after the restore has brought a fork back. Every later
  DELETE is then valid. The simulator's new phase found this in 1 of 640 seeds.

| Option | Result |
|---|---|
| Swap the head before or after the uploads, as a claim | Some backup always falls between two steps |
| Record the uploads, and read a byte of each before a late swap | Built, and it fixed the first case. It knows nothing of pins, and was removed |
| Send the swap within 2.5 s of the collection's first read | The rate limit alone delays a collection for longer |
| **Send it only while heartbeats have had no gap of 4 s since that read** | Chosen. It covers every input of every decision, with no request |

An older backup fails the next heartbeat, and a restore of any backup leaves a gap. The swap is also suspended while the last heartbeat
is over 2.5 s old, so that it does not overtake the heartbeat that would fail. After a gap the disk is collected again.
This needs an outage of up to 8 s, since the heartbeat before the gap can be answered late. DELETEs keep their
own reads, because they are exposed for a round trip only, and the queue of awake disks then survives an outage.

## Gaps that recur

The first version discarded a compaction's copies after a gap, and did not count that attempt, on the wrong guess that gaps are rare. With a gap
of 5 s every 20 s and `--gc-rate 4`, no relocation of a 64 MiB disk fitted between two. Its packs grew from 96 to 216 MiB in 180 s,
`gc_errors_total` stayed at 0, and `wakedisk gc` did not return. 0.4.0 shrank them to 72 MiB in 42 s.

| Option | Result |
|---|---|
| Bound the attempts, and report them | Kept, at 8. Alone, it never compacts that disk |
| Raise the watermark before each copy if there are orphans | The copies of a running collector look the same, so two collectors would preempt each other. Kept only for orphans of over twice the bytes to copy, which bounds the growth over many passes |
| **After a gap, read the inputs of the swap again, and keep the copies** | Chosen. Only a GET, a listing and the PUT must fit between two gaps |

The rule is unchanged, and so is the model: the repeated swap relies on no read from before the gap. Maintenance keeps the content, so it has
three inputs: the version of the head, that no log holds it, and that each of the disk's packs in the new version exists. Those packs come from the
new version's usage pages, so no upload is recorded. Pins are no input, because a substitution keeps each snapshot's previous manifest. A swap
that releases something is cheap to decide again, and still starts a new collection.

The commit or cancellation of a reservation had escaped the rule. If a restore undid the link after GC had read it, the commit gave one disk two
heads. These steps read their own inputs, so they are repeated whole after a gap.

## A slow store (K422)

At 3 s for every request, a heartbeat had expired as a validation before it was answered, so the log grew without bound. From 4 s on, no heartbeat
succeeded at all, since its timeout does not grow with its attempts.

| Option | Result |
|---|---|
| Count the 2.5 s from the response | A paused host, or one late response, would pass for fresh after any time |
| Allow each read the latency of recent requests | Concurrent requests can all be held by one outage |
| **For truncation only, exclude the shortest latency of the last eight heartbeats, beyond 1.25 s** | Chosen. They are sequential, so no single outage delays them all |

Nothing changes on a store that answers within 1.25 s. On a slower one, a restore must outlast that latency and 1.25 s more; the DELETE itself is in
transit for about as long. A heartbeat gets the longest timeout, 16 s, after four responses in a row that took over 2 s.

## Limits

- A request that is in transit during the whole restore, as in a proxy's queue, still runs.
- A single head that an operator puts back leaves no gap. It stops a pending DELETE only until its `swap_count` passes the collected one.
- If every GET takes over 2.5 s, only logs are truncated. The host reports that.
- An unreadable head keeps its own garbage. 0.4.0 deleted it, which was one of the ways to lose data.
- A disk that is awake during the restore can still be damaged by its holder's next swap or heartbeat.

# The format gate

## Problem

Release 0.5.0 changes what forks, GC and the coming indexes store. Hosts of 0.4.0 drop unknown fields when they rewrite a
head, and would write no index entries. So the new states may appear only once no such host runs, and one that is started
later, by a rollback or a forgotten machine, must not be able to damage them. Until now every release handled its
predecessors case by case: about 270 lines served only running hosts of 0.1 to 0.3, and eight known issues involved them.

## Keeping 0.4.0 out

The first plan was an object that 0.4.0 reads at start and refuses. There is none. Its start sends these requests:

| Step | Keys | Can the bucket make it fail? |
|---|---|---|
| The check of the store | `probes/<random>/` | No |
| Opening its log | `logs/<random>/descriptor`, `hosts/<random>` | No |
| Its cordon | `cordons/*-<its name>` | No. It can be cordoned, but only under a known name, and `uncordon` undoes that |
| Watching and GC, in the background | Other descriptors and heads | They log errors and continue |

These options were compared by reading; only the last was built.

| Option | Result |
|---|---|
| Seal its log whenever it appears | It opens another and re-attaches its disks, without end |
| An object that makes its watcher panic | Depends on a bug, takes 10 s or more, and ends with a message that explains nothing |
| Move all heads to a new prefix | It would run a second, invisible cluster in the same bucket, whose GC shares `packs/` and `pins/` with ours |
| Version 5 only for objects with new content | It could still wake, fork and purge every older disk, by the rules that finalization is meant to retire |
| **Version 5 for every head and descriptor** | It starts, but can read no disk and no peer, and each error says "upgrade this host" |

What remains is that it can create disks under unused names. They are valid format 4, so nothing is lost, and code that
meets an older object after the finalization must keep it. `previous_release_cannot_use_a_finalized_bucket` runs the real
binary. Release 0.5.0 reads `cluster/format` before it writes anything, so the next release can refuse it outright. That
costs one GET per start.

The hand-over was overlooked at first. It passes each head to the successor in memory, in its lowest version, so
`wakedisk upgrade` with 0.4.0 adopted the awake disks of a finalized bucket and rewrote their heads with version 3. Passing
version 5 would have disconnected their guests instead. The predecessor now refuses a successor with hand-over protocol 1 in
its first reply, if the bucket has format 5 or a file is served.

## Three stages instead of two

With one flag, a host that has not seen it yet could rewrite a migrated head with version 3, or start an operation by the
old rules behind the migration's scan. So `finalize` first stores "finalizing", waits until every active descriptor shows
that its host has seen that, and only then scans. Hosts poll every 2 s, and only while the bucket is not finalized.

The heads of awake disks are not rewritten: a holder expects to be the only writer of its head. Its descriptor has version 5, so
0.4.0 cannot take the disk, and its next swap has version 5 too.

The rewrite keeps `swap_count`. Going through the ordinary swap was the first idea, but the transition check rightly
panics for a swap that changes nothing in a head with a claimed destination. The version byte alone makes the body unique.

## A running host before 0.4.0

Its descriptor looks like that of a crashed one, whose log must still be recovered. A starting host therefore reads such a
descriptor twice, 3 s apart, and refuses only if it has changed. Only buckets with such a descriptor pay for that.

## A surprise

`compacts_a_disk_on_which_a_merge_is_always_due` failed with a ratio of 1.519 against 1.5. The gate's four requests at the
first start had shifted the test's random latencies, so its bound had held only for that sequence.

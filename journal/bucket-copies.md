# Log stores and copies of the main bucket

## Problem

A backup of the main bucket was served at the original's URL and endpoint while the original was down. A takeover in it
cleaned up the log, and deleted from the shared log stores 100 flushes that the original had acknowledged. The original
then woke without them, and without an error.

## Options

These were compared by reasoning; only the last was built. An exact copy made after the crash is the hard case: it and the
original are symmetric, so no stored fact can let one of them delete and forbid it to the other.

| Option | Result |
|---|---|
| Compare URL and endpoint, as 0.2.0 did | Equal in a restored backup. Two spellings of one endpoint leaked the records instead |
| A bucket id, or modification times | Copied with the bucket; replication and `cp -p` keep the times |
| Delete only the lane groups that the descriptor names | Fixes the reproduction, but not a copy with the same groups |
| Delete after a week | Loses the flushes of an original that is down for longer |
| Delete if this host saw the heartbeat advance | A continuous replica shows that too |
| Delete if this host passed a [peer binding](peer-binding.md) with the log's host | Chosen. Each host then found the other's log in its own bucket |

A bucket can also be replaced under running hosts. The witness therefore waits for one of its own heartbeats after the
takeover, which fails in a restored bucket.

## What it costs

When a host and all its watchers crash together, as in a cluster of one, nobody can know, and the records stay. That is at
most the log's size, twice, for each such crash. Keeping data was preferred to deleting it on a guess.

## The witness marker

A witness's knowledge ended with its process, so nobody deleted a record that arrived late or whose log store was down.
The witness now stores a marker, and a sweep on any host finishes the clean-up. Copying the marker is harmless, because it
is written only when the original needs no record of the log. That excludes a log that still holds a damaged disk: a copy
could discard that disk, and then delete the records from which the original might repair it.
`gc --delete-unwitnessed-records` lets the operator replace a missing witness.

## A probe that proved nothing

A host on a slow store answered a probe after 1.5 s even if it had not verified the binding yet, so that `hosts` would not
call it unreachable. The watchers took every answer for a verified binding. The fault campaign found the result as soon as
it ran hosts on copies: while the original's bucket was down, a host on a copy became a witness and deleted the records of
12 of 64 disks. The engine's tests had their own transport, which always verified. Now an answer means a verified binding,
unless the request says that it needs none, as those of `hosts` and placement do.

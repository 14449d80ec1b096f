# One owner for an awake disk's head

## Problem

At f96b031 six callers ran checkpoints: the background task, sleep, edits, the removal of snapshots, the history and
re-attachment. Each locked the head's async mutex for the whole checkpoint, and had to know that it must not be
cancelled, since a dropped checkpoint leaves the layers frozen. `Disk` had five locks, and four fields said whether it
was closed: two reasons, a flag and a token. The two reasons differed during a sleep, which no type showed.

## Options

| Option | Outcome |
|---|---|
| The whole disk as an actor | Not built: it puts a channel and a task switch into every cached read |
| Keep the mutex, and detach each caller | Not built: it was the existing design, and relies on each new caller |
| An actor for the head only | Chosen. A request runs to completion whatever its sender does |

No speed was measured for this change by itself; it sends the same requests to the store.

## What followed

- Callers cut their generation and wait for its uploads *before* they send a request. If the checkpointer waited, one
  slow upload would hold up the checkpoints that free memory.
- Background checkpoints share the queue with the other requests, at most one at a time, so that neither starves the
  other. Only leaving a sealed log has priority.
- Compaction delayed a due checkpoint through a channel of channels and a timer task. That became two fields.
- Partial writes were serialized by a lock, even those to different blocks. They are now optimistic: each counts the
  writes to its blocks, and repeats its read if the count has changed.
- The read tracker moved under the disk's lock.

A first version answered `is_closed` from the phase, under the lock. Reading the callers showed a deadlock: the
heartbeat counted open disks while it held the log's queue, and a disk locks that queue under its own lock. `is_closed`
therefore reads the token that signals the phase.

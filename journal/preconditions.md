# Preconditions of destructive requests

## Problem

[Deadlines](late-requests.md) stop a delayed request, but only if its client sends one. A bare `curl` did not, and the
host ran it whenever it arrived. A delayed `purge` destroyed a later disk of that name (K4). A delayed `restore` erased 5
of 5 later flushes of the *same* disk, so naming the disk's id is not enough. A deadline also costs a client a clock
protocol: a probe before each request, a loop for load balancers, and a wait for the rest of the timeout after a lost
connection, which was 30 s in the example control plane.

A host cannot tell a late request from a timely one, so the only safe default is to refuse a request that has neither a
deadline nor a precondition (428).

## What the precondition names

| Option | Result |
|---|---|
| The disk id | Misses the late restore |
| The id and the epoch, the first plan | An undelete keeps both, so a late purge destroys the undeleted disk. Flushes keep both, so a delete that was sent while the disk was awake destroys later flushes. A restore keeps both. And a log switch raises the epoch of a disk that a forced wake is about to take |
| The content version | A fork has that of its snapshot, so a recreated fork matches. An awake disk has none |
| The attachment id | A repeated sleep resets it to 0, which recurs, and an eviction replaces it in the middle of the forced wake that checks it |
| The head's ETag | Exact, but every checkpoint, label and snapshot changes it, so a forced wake of a busy disk would keep failing |
| **The id, the incarnation, the wake nonce and the generation** | Chosen. All four are in the head or its key already, so no format changes and no request to the store is added |

Clients see one opaque `version`. A wake ignores the generation, since the holder and the takeover raise it until the wake
succeeds. A compaction and a hand-over draw a new wake nonce, so a version can be outdated although no client changed the
disk; the client reads it again. A snapshot's version is its id. A discarding sleep keeps its `attachment` parameter.

A discarding `drain` or `accept-checkpoint`, and the purge of a damaged head, have no one readable version. They are
operators' commands, and need a deadline, which the CLI sends.

## How it is sent

A header, `wakedisk-if-version`. One layer then handles every route, forwarding copies it like the deadline, and 0.4.0
refuses it instead of ignoring it. `If-Match` was rejected because it refers to the request's own URL, and a cache may
evaluate it against the response.

## Why a new route cannot forget it

`routes/preconditions.rs` classifies routes, and one that it does not name needs a deadline. The alternative, an extractor
that each destructive handler takes, fails open when it is left out. A route that accepts the header but never compares it
would be worse than none, so a test lists the routes that accept it, next to the tests that delay each of them.

The precondition travels in `RequestScope`, and is compared where the engine reads a head before disturbing a holder, and
before the swap that discards content. The swap is conditional on that head, so nothing can intervene. Comparing in
`HeadStore::swap_head` would be one place instead of six, but a forced wake asks the holder to sleep before any swap, and a
purge also swaps other heads.

## K10

A forced wake that times out may have ended the guest. That outcome is unknowable, not a bug. With a version, its
repetition cannot end the next guest.

# Late requests

## Problem

The fault campaign found a forced wake's sleep request that a partition had delayed, and that disconnected a later
guest. A review of the other requests found that this was one case of a general fault: every request named only a disk,
and resolved that name whenever it happened to run. The errors said that a retry was safe. It was not.

Twelve end-to-end tests (`late_requests`) were written first, and all twelve failed at 7e67ba8. In each, a request
times out, the caller goes on, and the first request runs afterwards.

| Where it waited | Request | Result at 7e67ba8 |
|---|---|---|
| On a host without the store | `delete` | **A later disk of that name was deleted** |
| | `snapshot restore`, after a timeout or a disconnection | **Later flushed writes were lost** |
| | `snapshot delete` | **A later snapshot of that name was deleted** |
| | `wake --force` | A later guest lost its disk |
| In the network, between hosts | `snapshot delete` | **A later snapshot of that name was deleted** |
| | `sleep`, `wake --force --on` | A later guest lost its disk |
| | `resize`, `limit` | A later disk grew; later limits were replaced |
| In the network, from a client | `delete` | **A later disk of that name was deleted** |
| | `drain` | The host drained after `drain --undo` |

The first group needs no delayed packet, only one host that loses the store for longer than `--api-timeout`. Operations
are detached from their callers so that a timeout cannot leave a disk half open, and they retry the store without end.
The simulator missed it because its operators wait for every operation, and the campaign because it neither deletes
nor restores.

A thirteenth test, which also failed first, has a drain that waits behind a stalled operation and is undone meanwhile.
It disconnected the disk's guest. A drain outlives its caller on purpose, so it now checks for each disk that it was not
undone.

`--on auto` was not affected: it tries a second host only after `host_unavailable`, which is a definite refusal. The
client repeats no request. Requests with an import or export id name something that is never reused.

## Options

| Option | Why not, or why |
|---|---|
| Name the attachment in every forwarded request | Right for a forced wake's sleep request. But a snapshot's name is reused, and limits are replaced, within one attachment; a sleeping disk's requests and `drain` have none |
| The client reads the head first, and sends its version | One more store round trip for every wake, and an awake disk's head changes with each checkpoint |
| Drop the operation when the connection closes | A wake that is dropped during its swap leaves a disk held without an export. A delayed request arrives before its FIN |
| A wall-clock deadline | Nothing else compares two hosts' clocks, and the campaign moves them by days |
| **A scope for each request, with a deadline on the host's own clock** | One check covers every route, and it needs no store request |

## Design

A request's scope ends at its deadline, at its response, or when its connection closes. The one function that resolves
a name to a head checks the scope *after* its read. Every swap is conditional on a version read in that way, so a late
swap lands only if nobody has changed the disk since the caller gave up. A conflict reads again, and then fails.
Operations on an awake disk check the scope once they have the disk's lock.

The first version stopped there, on the wrong guess that the attachment protects an awake disk. But snapshots of a
recovered disk can change without ending its attachment, and a re-attachment brings those changes into the holder's
head. A test showed a stalled deletion removing the later snapshot of that name, and a stalled creation bringing a
deleted one back. An edit now also checks the scope when it first sees the head, and again in any later epoch.

Two more gaps were found later, each with a failing test first (`stale_requests`). A forced wake that stalled on the
holder's descriptor began its eviction after its caller had given up, so the scope is checked after that read too. And
the repeated request could reach a holder that had been taken over without knowing it, which answered from the head in
its memory: `already_exists` for a deleted snapshot, or success for deleting an older snapshot of that name. Reading the
head first would add a round trip to every awake snapshot. The holder instead confirms its lease, as for an empty
flush, and handles the request like any other host if it has lost the disk. A `sleep` that finds its disk lost resolves
the name again.

The scope is a task-local value. A parameter would have changed every operation's signature, and a forgotten one would
be silent. It holds a boot time, not a timer: in a process that has just been resumed, a timer races with the operation.

The client reads the host's clock with `GET /v1/host`, and sends that time plus 90% of its timeout. The reading is older
than the start of the timeout, so the deadline passes first unless the clocks' rates differ by over 10%, which is the
lease's assumption too. A forwarding host passes on 90% of what is left. The cost is one HTTP round trip without a store
request. A host that is already paused or cut off now never receives the request at all.

## Sharing the probe

A probe for each request made the slowest of 1,000 simultaneous forks [about 0.1 s slower](regressions.md).

| Option | Why not, or why |
|---|---|
| Cache a reading, and extrapolate with the client's clock | After a restart the host ignores a deadline of the old clock, so the request would be unprotected. A paused host would receive it, too |
| Join any probe in flight | One that hangs on a broken connection would fail every later request |
| **Join a probe that has been in flight for under 50 ms** | Each request is still sent right after a reading arrives, so the argument above holds unchanged |

The probe also replaced the health check before a forwarded request and beside a takeover's.

`bench fork --host-arg=--cache-size=1G` on 8 cores of 32, with the builds alternating:

| Slowest fork, ms | Before (30150db) | Shared probe |
|---|---|---|
| Nine runs each, with two takeover benchmarks on other cores: median and range | 1,086, 1,060-1,135 | 1,004, 967-1,080 |
| Three runs each, on a shared machine | 1,023, 1,107, 1,035 | 1,019, 990, 1,026 |

Seven of these twelve runs still miss the target of 1 s. A fork takes four sequential round trips, up to 800 ms. The rest
was not profiled; opening 1,000 connections to the host and more to the store is the likely cause.

## Not covered

- A client without the header is protected on the host, but not against its own request being delayed in the network.
- A request whose sender is killed during a partition stays valid until its deadline: 81 s for the CLI.
- A forced wake that has begun to evict a holder finishes the eviction, without waking the disk.

## Fault campaign

The [campaign](fault-campaign.md) with small limits, whose seed 3 had failed, on one machine that was shared with builds
(load average 30 to 90 on 32 cores). Each run took 5 minutes, and all passed. These are all the runs that were made. The
campaign neither deletes nor restores, so they show that nothing regressed, and the tests above show the fix.

| Build | Seed | Faults | Acknowledged flushes |
|---|---|---|---|
| 4d2d43e with scopes and deadlines | 3; 11 | 178; 179 | 379,191; 348,596 |
| With the shared takeover and fsck's check of logs | 3; 21; 22 | 181; 178; 177 | 301,186; 237,124; 352,541 |
| With the check after a re-attachment | 23; 3 | 174; 181 | 334,992; 369,862 |

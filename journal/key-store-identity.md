# The main bucket decides which keys and which key store are current

K500 to K509 had one cause: an outdated record, a second copy of the key store and a second cluster all looked like the current one.
[Encryption](../docs/internals/encryption.md#markers) describes the result. It had to work beside 0.5.0, which drops unknown fields when it rewrites a record.

## Telling an outdated record

| Option | Result |
|---|---|
| A version in the record, and an immutable marker for each version | An edit by 0.5.0 drops the version, so its rotation would look outdated. A load would need a listing |
| The ids of all keys in the marker | Works, but grows with each rotation |
| **The position and id of the newest key** | Chosen. Keys are random and only appended, so one id stands for all earlier ones, whichever release wrote the record |

The state is in the marker too, or a rollback would undo `disable`. A record without a revision can only restrict it. So upgraded hosts ignore an `enable` by 0.5.0 of
a tenant whose `disable` they have recorded: nothing tells that record from a copy made before the upgrade.

## Telling a copy

| Option | Result |
|---|---|
| The cluster's id | A copy of the bucket has it too |
| A token that each command advances in both buckets | Whichever copy runs a command first becomes the original |
| The URL | A copy can have the same URL at another endpoint |
| The URL and the endpoint | Refuses hosts that have endpoints of their own |
| **The same, except between hosts that each reach both buckets through one endpoint** | Chosen. Those have the same two buckets, or copies of both |

A key store of 0.5.0 may be shared already, and a rehearsal of the upgrade on a copy comes first. No rule can tell which cluster is the real one. The first design let the first upgraded cluster
claim it, and held back only `destroy` and `rewrap`. That was a wrong guess: the rehearsal's `disable` ended production's guests ([K798](bugs/k798-copy-claims-key-store.md)). Now nothing but `tenant adopt`
gives it an owner. That command is also the one point at which no host of 0.5.0 runs and every marker is made current.

## Moves

Switching the binding when a host starts with a complete copy needs no command, but every restart of a host with the old setting would switch it back. Checking only in `adopt` loses keys
if the operator omits that command. So the first host with a copy stops all commands and then checks the copy, and an omitted `adopt` costs only refused commands.

## What the model found

The model was written beside the code, and each of its 14 rules has a counterexample. One rule came from working out its rollback: a rollback restores an ETag, so a rewrap's slow swap can land on an
outdated record. Its first run also showed that a creation which loses its record before it has finished is replaced by a concurrent one. That key was never used, so the model now excludes its return.

## Cost

A load of a tenant's keys reads the marker beside the record, so it adds a request and no round trip. Flushes and reads are unchanged.
One run each, with 6,000 tenants, a store with 10 to 40 ms of latency and a loaded machine; the new build was not a release build:

| | 0.5.0 | Now |
|---|---|---|
| `rewrap`, with 64 and 256 tenants at a time | 22 s | 5.0 s |
| The first start on a copy of the key store | | 3.3 s |
| `adopt` after that | | 3.4 s |

# Store errors: absence, visibility and the probe

## Problem

`Store::get` ended in `.ok()`, so a GET answered with 304, 409, 412 or 416 looked like an absent object. One such answer
for a pin let GC delete a live fork's data. The host's health was the result of its most recent request, so each
successful heartbeat hid a denied read, and `gc` retried a denied delete for ever. The probe tested only conditions that
must fail, so a store that refuses every `If-Match` passed it, and every wake then hung.

## Decisions

**Absence.** One function turns a response into `None`, and every error that it returns is retried. A 416 means
"truncated" only if a listing confirms the size, because recovery would otherwise mark a sound disk as damaged. The
search for other instances found one in `object_store` 0.14: every field of its listing is optional, so any XML with
status 200 is an empty listing, and "no pins" releases a snapshot. The HTTP layer now checks the root element.

**Visibility.** These options were compared by reasoning, not measured:

| Option | Verdict |
|---|---|
| The last error of each method | One archived pack is hidden by reads of other packs |
| Remember every error for a fixed time | A host stays `stalled` after an outage has ended |
| A failure lasts as long as its retry loop | An API timeout cancels the loop before it reports the cause |
| The same, and a rejection outlives its loop by 30 s | Chosen |

A denied delete is reported but does not make a host `stalled`: no guest waits for it, and `fsck` and long queries give
up on a stalled host. GC returns the error before it finalizes a tombstone, since later passes skip a final one.

**`If-Match`.** Ceph RGW 16 is reported to match only unquoted ETags. Always omitting the quotes violates HTTP, and
could break a store that works today. The probe therefore alternates between both forms until one succeeds, and then
tests that this form refuses a stale ETag. This ran against a proxy that imitates each behaviour, not against Ceph. The
probe takes five round trips instead of three.

**Credentials.** A process cannot see changes to its environment, so new keys come from the AWS shared credentials file.
It is polled, because Kubernetes and Vault replace the file without sending a signal. Letting the file always win would
have changed the identity of a host that has both, so another key in the environment keeps its precedence.

# A deadline of another process was ignored

Found by a review of the documented caveats. A load balancer sent the clock probe to one host and the purge to another.
The purge arrived after the CLI had given up, and destroyed a later disk of that name.

## Cause

A host cannot evaluate a time on another process's clock, and ran such a request without a deadline.

## Fix

The host refuses it with `host_unavailable`, which existing clients retry, and returns its own clock. The client adds a
deadline for that clock and sends the request again. It keeps the earlier deadlines: with only the latest, a round-robin
balancer would never deliver the request to the matching host. The cost is one round trip for each further process, at
most 64. The simulator no longer excuses such a request.

## What remains

A request without a deadline that the network delays cannot be refused. Take these two histories, in both of which disk
`a` is created, deleted and created again by requests that the host has answered:

1. The client sends `POST /v1/disks/a/purge` before the delete, and gives up. A proxy holds the request, and delivers it
   after the second creation on a new connection, which it keeps open. The host must not run it.
2. The client sends the same bytes through the same proxy after the second creation. The host must run it.

The host has the same state in both, and receives the same bytes at the same time, so it does the same. Only the caller can
add what tells them apart: a deadline or, for a purge, the disk's `id`. The CLI, the hosts and the example control plane
always send a deadline. Requiring one would refuse history 2, and with it every documented `curl` call.

## Tests

`deadlines::request_with_the_deadline_of_another_process_has_no_effect`.
`request_succeeds_through_a_round_robin_load_balancer` guards the repetition.

# API clients could exhaust a host's memory and descriptors

Found by an independent test of the API. 80 unread export responses held 2.7 GiB. Idle connections without a token took
every descriptor, which stalled flushes. 200 concurrent imports passed a limit of 64.

## Cause

The permit of an export ended before its body was sent, connections had no bound, and the import limit was checked
before the store requests but counted after them.

## Fix

- A response owns its permit. That alone would let one client block all transfers, so one scope gets at most 12 of the
  16 permits, and a connection that accepts no byte for 30 s is closed.
- Connections that have shown no token are limited to an eighth of the descriptors, and a new one displaces the oldest.
  Refusing the new one would have let idle connections block probes.
- Connections with a client's token are limited to a quarter, and a scope gets another only while it has fewer than
  remain free. Hosts have no limit.
- An import owns a permit from before its first store request.

A single import or export now runs 12 batches at once instead of 16, and a connection reads at most 64 KiB at a time.
Neither was timed.

## Tests

`transfer_limits::*`, `api_connections::connections_without_a_token_displace_only_each_other`, and the unit tests of
`api_connections.rs`.

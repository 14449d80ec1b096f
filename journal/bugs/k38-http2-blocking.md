# With TLS, requests blocked each other

Found by an independent test of the API. Three concurrent imports deadlocked. 300 forwarded forks made a healthy holder
`unreachable`, and a forced wake then sealed it.

## Cause

TLS negotiated HTTP/2, so one connection carried everything. The unread bodies of batches that waited for a permit
filled its flow-control window, and waiting requests used up its 200 streams, so probes queued behind them.

## Fix

Hosts offer and serve only HTTP/1.1, which also covers older peers and other clients, and the client asks only for it,
which covers older hosts. Larger windows were rejected, since they would buffer every waiting body. Each concurrent
request now costs a connection and a TLS handshake.

## Tests

`api_connections::host_does_not_negotiate_http2`.

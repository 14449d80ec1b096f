# A request stayed valid after its error

Found by an independent test of the API. The CLI returned `host_unreachable` as soon as a proxy closed its connection.
The operator repeated the restore elsewhere, a guest flushed, and the first restore then arrived within its deadline and
removed that flush. A forwarded request outlived its forwarding host likewise. And `limit` and `drain` ran if only their
body was late.

## Cause

The deadline protects only a caller that waits for it, and a lost connection ended the wait. The host checked the
deadline when the headers arrived.

## Fix

After a connection that was established is lost, or a 5xx that is not a host's, the client waits for its timeout before
it returns the error. A refused connection, a failed probe, a GET, and requests that name an import, an export or a log
still fail at once. Every route's JSON body is read before its handler, and the deadline is checked after that.

The cost is availability: if a host dies during a command, the command fails after `--timeout` (90 s), not at once. A
forced wake waits at most its existing 1.5 s for such a holder. Probing the URL again to end the wait early was
rejected: behind a load balancer, another process's answer says nothing about the first.

The simulator gave its first wakes 180 s, although it already resets connections then. Two resets now use that up, which
failed 12 of 1,500 seeds. The limit stays, and messages are only delayed until the first wakes have finished. Excusing
the attempts that ended in a reset was tried first, but let endless resets pass.

## Tests

`deadlines::request_has_expired_when_the_client_reports_a_lost_connection_or_a_proxy_error` and
`request_whose_body_arrives_after_the_deadline_has_no_effect`.

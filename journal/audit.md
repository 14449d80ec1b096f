# The audit log

**Problem.** An export or a refused request left no log line, and the lines of other requests were scattered over handlers, on whichever host did the work.

| Option | Why not |
|---|---|
| A line in each handler | A new route has none, and neither has a refusal by an outer layer |
| The host that does the work logs, with the token's name and the peer in a header | A forced wake or a fork involves up to three hosts. Refusals and timeouts arise on the first, so it must log too, and lines repeat. 0.4.0 would log nothing |
| A file of its own, or objects in the bucket | Rotation and a second queue; or a PUT for each request, which an anonymous flood would bill |
| **The outermost layer of the host that the client addresses** | Chosen. It alone knows the token, the peer and the final outcome |

The price: a host that crashes during a request logs nothing, although a forwarded request may take effect. A client that disconnects
gets a line from a destructor.

Every value is a string field, which both formats of `tracing` escape. The first draft logged the raw body and query, truncated. Padding then hides
`force` or a fork's name beyond the cut. The layer therefore parses both, drops labels, and truncates each value alone.

## Floods

One budget for all refusals lets an anonymous flood hide a tenant's. One for each peer address is unbounded. So each token has one, and all requests
without a valid token share another. A failure that may have had an effect, such as a timeout, is never suppressed. After its burst of 1,000, a flood
writes 1.1 lines a second.

The API shares its threads with commits. A denied request beyond its budget is therefore answered 100 ms late, which holds one connection to 10 requests a second.
A longer delay is unsafe: a forced wake seals a holder that does not answer in 0.3 s, but spares one that refuses its token.

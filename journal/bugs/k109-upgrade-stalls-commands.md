# An upgrade made short commands hang for their whole timeout

Found by an independent test of [the fix of late requests](k29-request-outlives-error.md).

A command reads the host's clock, and then sends its request on the same connection. The old process closed idle
connections at once, also between those two, and in TLS handshakes. The client cannot tell that from a request in flight,
so it waited 90 s for its deadline, and failed.

A process that stops or hands over now stops accepting first. It goes on serving its connections, with
`Connection: close`, until none is left or 0.5 s pass without a new connection or a response, for at most 2 s. The next
request then takes a new connection, to the successor. A probe that is lost at the end is a GET, which the client repeats.

Repeating the request in the client was rejected: a closed connection does not prove that it has not run.

Cost: with an idle connection and recent requests, a stop or hand-over takes about 0.5 s longer. Guests wait for that only
in a stop. A client that takes longer than 0.5 s between its two requests can still be cut off, as can one whose connection
is in the backlog at the instant of a stop.

Test: `upgrade_and_stop_close_no_connection_between_two_requests`.

# Requests during an upgrade overran their timeout, or failed

Found by four independent tests: of upgrades, clients, the life cycle and recorded histories.

| Symptom | Cause | Fix |
|---|---|---|
| Requests outlasted `--api-timeout`, and `/healthz` did not answer for 10 s | The successor served its API late, and then waited for the transfer without a timeout | It serves at once, and each request waits for at most that timeout |
| A forwarded request failed, and advised `wake --force` | Its binding named the predecessor's log | The successor answers `held_elsewhere`, and the sender reads the head again. Accepting that binding was rejected: probes would find a dead predecessor alive |
| An export failed | The predecessor closed a connection as a request was sent on it | The client sends a GET up to three times |
| An outage failed the upgrade | The successor's start-up probe gave up | A successor waits for the store |

The first version waited outside the request's scope, as an independent test found. It ignored the deadline, and the
handler then had a second full timeout. The wait now counts towards both.

**Tests.** Those in `handover/requests.rs`.

## A slow request in the predecessor

For up to 7 s, while the predecessor finished its requests, no process accepted connections, and a peer's probe timed out
after 3 s. The predecessor now sends `AcceptConnections` as it stops accepting. The successor then answers probes, and holds
other requests until the transfer has ended. A forwarded `status` that the successor refused lacked its export; it is now
repeated if the holder has changed.

| Rejected | Reason |
|---|---|
| Send `Begin` earlier | A running request can still change the drain state, and a failed write of the cordon still cancels the hand-over |
| Keep accepting in the predecessor | It cannot pass a request on, so it would have to refuse or cut off the last ones |
| A longer probe timeout | Every request for a disk of a paused host would fail later |

**Cost.** If the hand-over is cancelled between the two messages, the successor's exit closes the connections that it has accepted.
Their requests have not run. Before, they waited in the backlog for the predecessor.

**Tests.** `requests_through_a_peer_succeed_while_the_upgrade_waits_for_a_slow_request` and
`upgrade/slow_request_fails_forwarded_request.py`.

**Limits.** A predecessor of 0.3.0 does not send the message, and a peer of 0.3.0 does not repeat a refused request. A request other
than a GET can still meet the closing of an idle connection.

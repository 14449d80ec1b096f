# K590: two hosts ran with one name, and a drain of one ended the other's suspended guest

**Found by** an independent test of the promises.

**Cause.** No start compared names. A drain took every disk with its host's name for its own, unless another host of that name answered just then.

**Fix.** A start without waiting guests, and an upgrade that changes the name, fail once a log with that name has had two heartbeats. A probe of the API would miss
a cloned machine with the same URL, and a host behind a firewall or with another token. The check precedes the registration, so a supervisor's repeated starts leave no logs.

Two hosts still get one name if they start together, or if one starts while the other is down and that returns with guests. A plain drain therefore no longer ends a suspended or quiesced
attachment that has another URL and no journal on this machine: it fails with `conflict`, and `--discard-unflushed` ends it. It still never succeeds and leaves one, as in K45.

**Cost.** One LIST, and one GET for each host, beside the other checks of such a start. It waits 1.75 s if a crashed host of its name has not been taken over yet. A start with guests pays nothing.

**Tests.** `name_of_a_running_host_is_refused_unless_guests_wait`, and `drain_ends_a_suspension_at_another_url_only_on_request_and_if_no_host_runs_there`, whose earlier form required the old behaviour. Both fail without the fix.

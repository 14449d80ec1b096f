# K77: a log store that ignores conditions was accepted at start

An independent test removed `If-Match` in a proxy. The host started, logged that the store was unavailable, and never
used it.

**Cause.** The whole probe had one second, so that a silent store does not delay a start. A store that fails the check
makes the probe repeat its listing, and a slow one needs longer for six round trips.

**Fix.** One second bounds only a store's first answer. A store that has answered gets 10 s more for the probe. Reporting
an ignored condition before the reads finish would not have covered a slow store.

**Cost.** A log store that answers once and then fails delays a start by up to 11 s instead of 1 s.

**Test.** `host_refuses_a_slow_zone_that_ignores_conditions`.

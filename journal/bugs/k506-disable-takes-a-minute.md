# K506: `disable` took 55 s with 300 tenants

**Found by** an independent test of tenants. Guests flushed for up to 55 s after the command.

**Cause.** Polls ran in rounds of 30 s over the tenants in use at a round's start.

**Fix.** Each tenant is polled at most 20 s after its own last read. Polls that are due together are spread over 5 s. The same test now
measures 17 s.

**Cost.** Above 200 tenants in use, up to 1.5 times as many polls, each with a GET of the marker too.

**Test.** `holder_of_many_tenants_notices_each_disable_within_30_seconds`. It failed with twice the interval; it was not run on the earlier
rounds.

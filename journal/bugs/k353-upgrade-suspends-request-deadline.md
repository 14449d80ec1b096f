# K353: `--request-deadline` did not apply to a guest that an upgrade had paused

**Found by** an independent test of upgrades. With a deadline of 2 s, flushes waited for a whole outage of 22 s, and then succeeded. No data was lost.

**Cause.** A hand-over stops reading the guest's requests, and then waits for the head's swap without a limit. That wait cannot time out, since the swap may still land.

**Fix.** Once the pause has lasted one deadline, the old process serves the guest again, with a device that fails each request after the deadline and executes none. After the swap it detaches again.
No request fails before its deadline, and one of the first interval waits for up to twice that. A received request cannot move to the successor, so it fails even if the store returns meanwhile.
A mappable file stays paused, since its reads may not fail.

**Cost.** None without a deadline, or with a shorter pause. Otherwise the hand-over ends up to one deadline later.

**Test.** `request_deadline_applies_to_the_guests_that_an_upgrade_has_paused`. It fails without the fix.

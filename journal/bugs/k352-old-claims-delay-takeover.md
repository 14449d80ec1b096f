# K352: failing claims of 0.3.0 keep an upgraded host from recovering a log

Fixed. An independent test of mixed fleets with log stores found it. After an upgraded host crashed, a forced wake on a host of 0.3.0 was
repeated every 3 s. No upgraded host attempted the takeover in 45 s. The watchers of 0.3.0 alone delayed it to about 15 s.

**Cause.** A watcher takes a `Sealing` log over once its descriptor has been unchanged for the failure timeout. Each attempt of 0.3.0 fails on a
commit of format 4, but rewrites the claim.

**Fix.** A watcher that sees this failure in the claim starts the takeover at once. Any number of recoverers may run, so only the timing changes.
It does so at most once per failure timeout, because this release would publish the same message for a later release's head or pack.

A wake on 0.3.0 that arrives before the recovery still fails with `unsupported_format`, and must be repeated.

**Test.** `failed_claim_of_0_3_0_is_taken_over_without_the_failure_timeout`, and `upgrade/old_claims_starve_upgraded_recoverer.py`.

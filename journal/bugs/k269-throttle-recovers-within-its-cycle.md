# K269: a host at a lasting write limit took each pause in the 503s for its end

**Found by** `half_of_the_put_budget_at_most_doubles_the_p99`, which failed for `WAKEDISK_LOAD_SEED=3` with 391 ms. The test's limit of 380 ms
is right: without throttling, that seed has 186 ms.

**Cause.** A trace in steps of 4 s showed the factor falling from 9 to about 4, and meeting the limit again, about every 30 s. The faster recovery
that is meant for the end of an overload had a time constant of 30 s too, so it doubled the decay at the end of every cycle. Once the store's
burst allowance hid the excess, the factor reached 2.5. The following 187 refusals in 12 s gave a p99 of 540 to 555 ms for 8 s.

**Fix.** That time constant is up to 60 s. It is still half the length of the overload, so one of up to a minute ends as before.

| Variant | p99 in ms, seeds 0 to 7 | Seeds 0 to 31 above 380 ms |
|---|---|---|
| Before | 349-391 | 4 of 31, with up to 398 |
| Half the credit for lasting increases | 367-386 | |
| A quarter of it | 373-419 | |
| Half the largest increase | 361-401 | |
| Recovery constant of 60 s, and a half-life of 45 s | 351-382 | |
| **Recovery constant of 60 s** | 350-364 | 0 of 31, with up to 375 |

One seed of each series is missing, because the trace's windows were too short for the check of the flush rate.

**Cost.** After two minutes or more of throttling, a factor of 10 returns to 1 in about 65 s instead of 40 s. That follows from the constants.

**What remains.** The factor still overshoots to about twice what the limit needs, so the margin is only about 5%.

**Test.** `recovery_from_a_lasting_limit_speeds_up_only_after_the_usual_interval_between_runs`.

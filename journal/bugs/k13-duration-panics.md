# K13: conversions to `Duration` ended the host

**Found by** a fault campaign, in which a host aborted after a long pause, and by an independent test of the stores:
with `--commit-size-target=0`, a large flush divided by a rate of zero.

**Cause.** `Duration::from_secs_f64` and `mul_f64` panic on a negative, infinite or undefined value, and their arguments were
measurements. The earlier fix clamped only the one value that was suspected.

**Fix.** The store client, the engine and the host use `SaturatingDuration`, and Clippy's `disallowed-methods` keeps the panicking
conversions out of those crates. The cause of the campaign's abort is still inferred, but no such conversion is left. No cost.

**Tests.** `duration::tests::converts_every_value` and `token_bucket::tests::refuses_tokens_at_a_rate_of_zero`.

# K371: a repeated `create --from` of an awake fork delays the stop

An independent test of the fix of [K323](k323-silent-pins-block-forks.md) found it; 0.3.0 is not affected. While the store did not answer for `pins/`, a
repetition of the fork's creation delayed its suspension by `api-timeout`.

**Cause.** `complete_fork` read the pin under the name lock although the head had `is_pin_completed`. A stop expires requests only once no export is left.

**Fix.** It reads the pin only without that field. It still confirms the head.

**Limit.** A fork that 0.3.0 last woke lacks the field, so the delay remains for it. Expiring the requests earlier would fail those of healthy disks too.

**Tests.** `fencing/repeated_fork_delays_stop.py` and `repeated_fork_and_undelete_of_an_awake_fork_read_no_pin`.

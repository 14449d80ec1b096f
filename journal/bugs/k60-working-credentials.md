# Working credentials were dropped

Found by independent tests of store faults and of suspected bugs (K60 and K89). Flushes or takeovers stalled although the
host had keys or a session that the store accepted.

| Trigger | Cause | Fix |
|---|---|---|
| A takeover needs another host's log stores while the credentials file is invalid or ahead of the store | Each bucket's client read the file itself, and knew no earlier keys | All clients share one set of credentials |
| New keys may read but not write | Their first success replaced the earlier keys | The three most recently accepted keys are kept |
| The store refuses new keys with 401 | Only 400 and 403 counted as rejections | 401 counts too |
| One renewal of a session gets 429 | Any 4xx meant that the server has no sessions, for five minutes | After one session, only 501 means that. A rejection of the host's keys requests a session |

Keeping one key for each method was rejected, because policies also differ by bucket and prefix. A request that every key
is refused is now sent up to four times instead of twice.

## Tests

`previous_keys_serve_the_requests_of_all_buckets_that_new_keys_may_not_make` and `session_is_requested_again_after_a_refusal`
in `crates/store/tests/faulty_stores.rs`.

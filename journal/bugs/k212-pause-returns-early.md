# K212: a paused store still answered in the tests

`flush_does_not_succeed_while_the_store_is_paused` failed once in CI, at a load average of about 60: the flush ended.

**Cause.** The local cluster's `pause` returned after `kill`. One thread receives SIGSTOP and then stops the others, which run until it
is scheduled. Under that load, `dev-store` answered 44 of 150 requests that were sent after the signal, and none of 150 that were sent
after `waitid` had reported the stop.

**Fix.** `pause` waits for that report. The test is unchanged.

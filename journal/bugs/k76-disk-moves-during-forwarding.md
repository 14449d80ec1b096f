# A forwarded request failed if its disk moved

Found by an independent test of suspected bugs. Snapshot, fork, resize and sleep failed with `held_elsewhere`, and
advised `wake --force`.

## Cause

A request was forwarded once, and the former holder's refusal went to the caller.

## Fix

The first host runs the whole handler again after 50 ms, until the deadline or `--api-timeout`. Following the refusal to
the next holder would not do, because the disk may by now be asleep or on the first host. Only requests that used to
fail pay for it.

## Tests

`deadlines::forwarded_request_follows_a_disk_that_has_moved`.

# K224: one sleep ended two guests

An independent test of the clients lost the response to a sleep's head swap, and woke the disk on another host before the retry.
The sleep then ended that guest too, and returned the version of its writes. With 3% store errors, 14 of 2,650 moves showed it.

**Cause.** The holder took the conflict for a takeover, after which a sleep rightly goes on to the new holder. The sleep of a
suspended disk likewise started again from the current head.

**Fix.** Only the holder's own swap sets `last_holder` to its attachment with the reason `sleep`, so the holder that finds this
answers with the head that it proposed. If a later release has replaced `last_holder`, or the disk was suspended or interrupted,
nothing shows whether the swap landed. A sleep without `attachment` then fails with `conflict`.

Binding the repetition to the first attachment was rejected: it would report success while a guest that took the disk by force
before the sleep still runs. The sleep of a disk that was asleep already is still repeated, since no wake depends on it.

**Tests.** `sleep_returns_its_own_version_and_leaves_the_next_attachment`, `sleep_with_an_unknown_outcome_is_not_repeated`,
and the three `lifecycle/*sleep*_ends_next_attachment.py`.

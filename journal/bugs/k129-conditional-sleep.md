# K129: a conditional sleep succeeded without ending the attachment

**Found by** an independent test of recorded histories. `sleep?if_content_version=` answered `asleep` for a holder that had been
taken over, whose guest had written and then continued.

**Cause.** The condition was [added for forced wakes](k10-refused-wake-ends-guest.md), which read the head afterwards. Without a local
export, the handler returned any head that had no holder.

**Fix.** It fails with `unflushed_writes` after a takeover, `conflict` for a suspended disk and `content_changed` for a sleeping disk
with other content. A forced wake reads the head again after the first two.

**Second attempt.** An independent test of the fix sent the request to a former holder whose stale export had the version. That sleep found
its disk fenced, continued without the condition, and ended another host's suspension. It now makes the same check, which
`conditional_sleep_on_a_former_holder_leaves_the_suspension_of_another_host` and
`upgrade/conditional_sleep_on_former_holder_ends_suspension.py` test.

**Tests.** `conditional_sleep_of_a_released_disk_succeeds_only_if_it_sleeps_with_that_version` and
`history/conditional_sleep_leaves_guest_running.py`.

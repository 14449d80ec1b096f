# K138: an old call excused every later error on its disk

Found by an audit of the [campaign's check](../fault-campaign.md). The same calls excused a suspension that was not resumed, and
disabled the checks of later sleeps and kills.

**Cause.** The rule predates request deadlines: a call that timed out or never ended could take effect at any time.

**Fix.** The check now follows [the promise](../../docs/cli.md#timeouts):

| Call | Explains nothing in a session |
|---|---|
| Timed out | whose wake began after the error |
| Never ended | whose wake began over 90 s, the client's timeout, after the last batch of the call's machine |
| Succeeded | whose wake or last successful flush began after the response |

A timeout of the previous release counts until that process has exited. The exemption of that release's stale reads ends
there too; it had covered its machine for the whole campaign.

**The false alarm of the suspension check.** A host serves each disk once it is resumed, but guests waited until the host was
ready. A takeover in between looked like a disk that was never resumed. Guests now try their socket from the exit of the old
process on, and `early_reconnection_count` reports those that succeed. The rule is unchanged. It can still raise a false
alarm if the swap of a resumption takes effect, and the host is taken over before the response arrives: no guest can see that.

**Tests.** `timed_out_call_explains_no_error_or_ended_suspension_of_a_later_session`,
`unfinished_call_explains_no_error_after_its_deadline`, `successful_call_explains_no_ended_suspension_after_a_later_flush`,
`timed_out_sleep_explains_no_generation_of_a_later_killed_session` and `exemptions_of_the_previous_release_end_with_the_rollout`.
The early reconnection has no test of its own.

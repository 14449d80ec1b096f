# K771: a plain wake, restore or delete ended the guest of a restarting daemon

**Found by** an independent test of the operator's tools.

**Symptom.** 3.5 s after a daemon's crash, `wake`, `snapshot restore` and `delete --purge` succeeded without any flag, although each was refused before
the crash and after the restart. The guests could not reconnect, and lost writes that their journals had.

**Cause.** These requests took a refused connection, or 1 s of silence, for proof that the former holder's guest was gone.

**Fix.** They fail with `unflushed_writes`, as `sleep` does, unless the caller gives `--discard-unflushed`, or `--force` for a wake.
A restore or delete also refuses a quiesced disk until it has slept. See [the decision](../consent-to-end-a-guest.md).

**Cost.** No request. A client that relied on a plain wake after the loss of a machine needs a flag.

**Tests.** `former_holders::only_discard_unflushed_lets_a_wake_restore_or_delete_end_the_guest_of_a_silent_holder`, and
`quiesced_disk_of_a_silent_holder_wakes_but_needs_a_sleep_before_a_restore_or_delete`.
Both were seen to fail with the fix disabled.

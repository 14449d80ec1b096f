# A stuck `uncordon` blocked upgrades and stops

Found by an independent test of [the fix of cordons](k45-cordons-and-drains.md).

While the store failed deletes, one `uncordon` made `upgrade` hang with the API stopped, and SIGTERM never ended the
daemon. Both wait for the task that stores the cordon, which retried the DELETE of the marker without a limit.

The DELETE now has 5 s. A marker of this release that remains means nothing to this release; one of an older release is
overwritten. The wait itself has a limit too, of 20 s, for a store that refuses the PUTs of a cordon alone. An upgrade
then fails and the old process continues, and a stop exits with an error. A stop starts that time only after the engine
has shut down, so an outage of the whole store does not lose the cordon.

Cost: after an `uncordon` whose DELETE failed, a downgrade finds the host cordoned.

Tests: `cordons::failing_deletes_block_neither_an_uncordon_nor_a_stop` and
`cordons::cordon_that_cannot_be_stored_fails_a_stop_in_bounded_time`.

# K28: a forced wake made a healthy holder's other disks count as asleep

An independent test of the lifecycle found it. A forced wake of a busy disk sealed its holder. For a second or more,
other hosts then purged, restored, resized and woke that holder's other disks under their running guests.

**Cause.** The recoverer releases every head of the log, often before the holder has moved to a new one, and
`ensure_released` took a released head for a sleeping disk.

**Fix.** A head whose `last_holder` is a takeover of its current attachment is *interrupted*. An unforced operation that
would end the attachment asks that host (`GET /v1/host/attachments/{id}`), and is forwarded or refused if the host has the
attachment and has confirmed an unsealed log. An answer alone, or a read of the store, would not do: a holder that cannot
write would then block plain wakes for ever.

**Cost.** One request to the former holder: up to 1 s for a silent machine, and up to 5 s for one without the store.

**Limits.** A holder that misses those timeouts looks like a dead one, so a wake, restore or delete then ends its guest.
A recoverer before 0.3.0 writes no `last_holder`, so the heads that it rewrote count as asleep.

**Tests.** `forced_wake_leaves_the_other_disks_of_the_holder_awake`, and for the opposite error
`holder_that_cannot_write_to_the_store_does_not_block_a_wake`, in `tools/sim/tests/former_holders.rs`.

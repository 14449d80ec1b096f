# An upgrade leaked guests' memory

Found by an independent test of the clients and connectors.

The vhost crate receives descriptors without `FD_CLOEXEC`, so each successor inherited the memory files and never closed
them.

**Fix.** The server sets the flag. A successor closes inherited eventfds and non-empty read-write files, which also
covers a predecessor of 0.3.0.

**Tests.** `successor_keeps_no_memory_of_a_guest_whose_disk_sleeps`,
`successor_closes_the_guest_memory_that_the_previous_release_leaks`.

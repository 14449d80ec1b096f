# A vhost-user guest missed a resize

Found by an independent test of the clients and connectors.

QEMU ignores the notification while paused, and does not read the size when it reconnects.

**Fix.** The server notifies again when a queue starts, unless this connection has read the current size.

**Test.** `announces_the_size_when_a_queue_starts_unless_the_vmm_has_read_it`.

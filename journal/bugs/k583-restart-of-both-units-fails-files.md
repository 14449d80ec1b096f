# K583: restarting the daemon and the mount service together failed every open file

**Found by** an independent test of the packaged units.

**Cause.** systemd stops the service while the daemon is down, when only the service has the files' connections.

**Fix.** A service that is stopped connects to its own socket, which systemd keeps, and sends each file as a client would. The descriptors wait in that
socket's queue, which also starts the next service. The socket unit lets the group `root` connect.

That left a SIGKILL of the service, and a restart of the socket unit, while the daemon is down. So the service also keeps each file's two descriptors in systemd's descriptor store, and its unit
restarts after a failure. Storing one socket with the descriptors in its queue would have reused the protocol, but descriptors in flight count against every process of root. The store has 4,500 files, because
their names share one environment variable. Without systemd, no third process holds a file.

**Cost.** One connection for each file at the service's stop, and a message to systemd for each mount and removal.

**Test.** `file_continues_if_a_supervisor_restarts_its_mount_service_while_the_daemon_is_down`. It fails on 0.5.0. It holds the socket itself instead of systemd, as
`file_continues_from_the_descriptor_store_if_its_mount_service_and_the_daemon_are_killed` does with the descriptors. That one fails without the store.

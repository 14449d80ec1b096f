# K583: restarting the daemon and the mount service together failed every open file

**Found by** an independent test of the packaged units.

**Cause.** systemd stops the service while the daemon is down, when only the service has the files' connections.

**Fix.** A service that is stopped connects to its own socket, which systemd keeps, and sends each file as a client would. The descriptors wait in that
socket's queue, which also starts the next service. The socket unit lets the group `root` connect. systemd's descriptor store would also survive a SIGKILL, but needs a second protocol.

A SIGKILL of the service while the daemon is down still ends the files, and so does restarting the socket unit with both.

**Cost.** One connection for each file at the service's stop.

**Test.** `file_continues_if_a_supervisor_restarts_its_mount_service_while_the_daemon_is_down`. It fails on 0.5.0. It holds the socket itself instead of systemd.

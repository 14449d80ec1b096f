# K795: lingering sockets, sent over one NBD connection, stalled the other guests

**Found by** an independent test of the fix of [K600](k600-vhost-client-blocks-host.md), whose notes had it as read and not tried.

**Cause.** A `read` or `close` of a Unix socket discards the descriptors that the peer has attached, in the calling thread. The last close of a TCP socket with `SO_LINGER`
and unsent data waits for as long as its creator chose.

**Fix.** That wait ends at a signal. The executor's watchdog sends SIGURG, whose handler does nothing, to a thread that has been in one poll for 5 ms.

| Rejected | Why |
|---|---|
| `SO_PASSRIGHTS` | It needs Linux 6.16, and vhost-user needs descriptors |
| `recvmsg`, and a close on another thread | The close of a socket with unread messages remains, and each such thread or descriptor can be held without a limit |

**Cost.** Two stores for each poll. A client that keeps sending such sockets can still occupy each guest thread for 6 ms at a time.

**Test.** `close_of_a_lingering_socket_does_not_keep_its_thread`, seen to fail without the signal.

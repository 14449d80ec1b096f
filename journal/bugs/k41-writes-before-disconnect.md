# Writes before NBD_CMD_DISC were dropped

Found by an independent test of the clients and connectors.

A hang-up or a failed reply ended the connection before the server had read the queued `NBD_CMD_DISC`.

**Fix.** After a hang-up the server reads the rest of the socket. If that has the request, it completes those before it
without replies.

**Test.** `completes_unread_writes_before_a_disconnect_request_of_a_closed_client`.

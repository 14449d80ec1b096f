# K884: a postponed resumption lost the attachment's billing totals

**Found by** the table of failing dependencies. After a graceful stop and one failure to create the socket, the totals were zero and partial.

**Cause.** An attempt removes the totals from the journal, since a crash would leave them outdated, and the failed one did not put them back.

**Fix.** It does. A restart and a hand-over now also carry one `ExportState`, which one function restores.

**Cost.** None.

**Test.** `guests_outlast_blocked_socket_paths`, which failed without the fix.

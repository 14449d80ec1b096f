# K569: one slow or stopped log server delayed guests

**Found by** an independent test of log servers. A guest was limited to a slow third server's 2 MB/s. With a stopped one, a flush took three syncs of the other two.

**Cause.** The queue to the slow server referred to records that were durable already, and those count against their disk's share of memory. The next group was opened on the
connections that carry appends, where it syncs two copies of the catalog.

**Fix.** A frame that waits behind four requests is copied, within the connection's existing limit of 96 MiB. `Open` uses the connection for control requests.

**Cost.** One copy of each batch for a server that is behind. An `Open` can wait behind a takeover's `Fence`.

**Tests.** `backlog_of_a_silent_server_does_not_refer_to_the_buffers_of_guests` and `blocked_open_delays_no_append`. Both were seen to fail.
`connections_follow_the_newest_one_to_another_server` relied on the connection that `Open` used, and now opens its stream directly.

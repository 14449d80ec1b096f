# Timeouts by progress, on an own HTTP transport

A store request had 4 s plus 1 s per MiB. Uploads that shared a link of 50 Mbit/s each got less than that, so they timed
out while they were making progress and were sent again: an import of 256 MiB that needs 43 s was unfinished after 52 s.

| Option | Result |
|---|---|
| Scale the timeout by the bytes in flight | Not built. It needs the link's rate, and a dead connection then blocks for as long as the slowest link would take |
| Count the chunks that `reqwest` takes from a body | Not built. hyper and the kernel buffer several MiB, which is a whole pack |
| Own the sockets, below hyper and rustls | Chosen. The import finishes within the 52 s. The [uplink's gate](uplink.md) needs the sockets too |

- **Progress** is 16 KiB written or read. `TCP_NOTSENT_LOWAT` makes a write mean that earlier bytes have left. Counting
  every byte would let a peer that trickles bytes hold a request forever.
- **A retry** makes progress only beyond the furthest attempt. Otherwise a zone that reads each body and answers 500 would
  never reach the timeout that excludes it.
- **The second per MiB stays**, after the last progress, because a buffering proxy acknowledges bytes that it has not
  forwarded.
- **Priority and progress are task-local.** A parameter of `Backend::put` would still have had to pass through the signing
  layer and hyper, and would not cover reads. A connection has no task of its own, so its socket sees them, and cancelling
  a request closes the socket.

The CLI had the same fault one level up. It kept 256 MiB of an import or export in flight, and each request has 60 s, so
at 24 Mbit/s the import failed although no store request timed out. It now keeps in flight what it transferred in the last
15 s, and at least 64 MiB. That import finishes. Below 12 Mbit/s the timeouts must still be raised.

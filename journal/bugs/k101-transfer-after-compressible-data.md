# Imports and exports timed out after compressible data

Found by an independent test of the data path. On a link of 20 Mbit/s, an image with 256 MiB of text followed by random
bytes failed after a minute, in both directions.

## Cause

The CLI sizes its window by uncompressed bytes, but the link carries compressed ones. The text raised the window to 16
batches, which then needed 107 s, and one timeout ended the transfer.

## Fix

If the window had grown, a timeout reduces it to its minimum for the rest of the transfer, and the batches are sent again.
Both requests are idempotent. A renewal that times out behind those batches no longer ends the transfer. Counting stored
bytes was rejected, since it needs a new response from every host, and does not cover a link that slows down.

The import still failed, after 32 s. A batch that waits for one of the host's permits is not read, and `reqwest` sets
`TCP_USER_TIMEOUT` to 30 s, which also ends a connection with a closed window. The client no longer sets it. The host
also reads such a body before it reports a timeout, so that no reset hides the error.

Such a transfer loses up to one `--api-timeout` of work, and one that meets an outage fails after two instead of one.

## Tests

`batch_window::repeats_batches_that_time_out_in_a_grown_window_once`, and the scripts
`upgrade/*_times_out_after_compressible_data.py`, of which that of the import covers the unread bodies.

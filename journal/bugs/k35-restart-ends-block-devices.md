# A graceful restart ended block devices

Found by an independent test of the clients and connectors.

Any failure of the process that flushes the page cache closed the export. systemd's SIGTERM to the whole service killed
that process, and `--request-deadline` failed it in an outage.

**Fix.** A killed process is started again, and the device is suspended even if the flush fails: its page cache keeps
the writes. `KillMode=mixed` was rejected, since it would kill a successor whose predecessor dies.

**Tests.** `page_cache_flush_survives_signals_and_ends_after_a_crash`,
`page_cache_keeps_its_writes_beyond_the_request_deadline`, and under systemd
`restart_keeps_a_block_device_and_its_cached_writes`.

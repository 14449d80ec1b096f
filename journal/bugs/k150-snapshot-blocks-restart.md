# K150: a snapshot during `systemctl restart` blocked it for 600 s

**Found by** an independent test of the clients and connectors.

**Cause.** The suspension closed a block device's connection under the snapshot's flush process. That waited for the next daemon,
which systemd starts only once every process of the service has exited.

**Fix.** A suspension waits for the running flushes of its page cache, also those whose request has timed out. Later ones
[wait for the suspension](k148-snapshot-during-restart.md).

**Cost.** A stop takes as long as those flushes. The record's `suspended_at` is read after that wait, which would otherwise count
towards the 590 s within which the device must be resumed.

**Tests.** `suspension_waits_for_the_page_cache_flush_of_a_snapshot` and `guests/snapshot_during_stop_blocks_service_restart.py`.

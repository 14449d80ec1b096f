# A sleep or snapshot missed writes in the host's page cache

Found by an independent test of the clients and connectors.

Buffered writes completed between the flush and the removal of a device. `BLKFLSBUF` does not find a mounted btrfs.

**Fix.** Closing a device makes it read-only and flushes it again; the next wake clears the flag. A btrfs gets `syncfs`,
or the command fails.

**Cost.** One more process and flush for each sleep, and one process for a wake that reuses a kernel device.

**Tests.** `page_cache_accepts_no_write_after_a_sleep`, `page_cache_of_a_mounted_btrfs_is_in_a_snapshot`.

## During a suspension

A VMM also completes writes into the page cache of a suspended device, and a `sleep` or snapshot through another host
succeeded without them. A read-only device would fail the guest during every restart, and Linux has no way to make a
buffered write wait.

**Fix.** Such a suspension records the release reason `takeover`, so operations that need every completed write refuse it
until it is resumed. That needs no new field, and a host of 0.3.0 shows the reason although it does not refuse.

**Cost.** After a reboot, `sleep` and `drain` of a block device need `--discard-unflushed`, even if its VMM had stopped:
the daemon cannot tell whether a device is open.

**Tests.** `page_cache_of_a_suspended_device_is_not_discarded_unasked`, `suspension_with_a_page_cache_claims_no_content`.

## Partitions

An independent test of upgrades found that a filesystem on `/dev/nbdNp1` was not flushed. The flush process now treats each
partition like the device: `page_cache_of_a_mounted_partition_survives_a_sleep`.

## Stacked devices, mappings and late writes

The read-only flag stops neither a mapping, a filesystem, a stacked device nor a `write` that has passed its check. A stacked
device has a page cache and possibly a filesystem of its own, which no flush reached.

**Fix.** The flush process finds stacked devices in sysfs, and flushes from the top down. A loop device is no holder, so it is found
by its backing file. For a sleep, the process repeats the flush until one writes nothing, at most four times. It then removes the device, and
writes every cache out once more. Anything that is still dirty fails, and so does the sleep, with `unflushed_writes`:

- `sync_file_range` reports the failed writeback of a device's own cache. `fsync` would always fail, in its flush request.
- A filesystem's failure shows only in the device's count of written sectors, which includes failed requests. That count is used only
  if the device is claimed. Otherwise it would include a VMM's direct writes, whose results the VMM has seen.

A failure before the removal [leaves the disk awake](k167-failed-second-flush.md). The process tells the daemon when it begins the removal.

| Option | Why not |
|---|---|
| Refuse while the device is open or mapped | A paused VMM has it open, and that is the recommended way to sleep |
| Find mappings in `/proc` | It needs `CAP_SYS_PTRACE`, and misses other PID namespaces |
| Revoke mappings by shrinking the device | A write to a page that is already mapped does not check the size |
| Make stacked devices read-only | They can span other disks, and outlast this one |

**Cost.** A background write of a mounted filesystem, such as that of ext4's lazy initialization, also fails a sleep if it falls between the
last flush and the check. A device that cannot be flushed, such as an inactive RAID array, fails the command with the disk awake.

**Limits.** A store to a mapping still completes after the removal, and its `msync` fails. K240 to K244 were found in this fix.

**Tests.** `page_cache_of_stacked_devices_is_in_a_fork_and_survives_a_sleep`, `page_cache_that_is_written_during_a_sleep_fails_it`
and `guests/sleep_misses_mapped_writes.py`.

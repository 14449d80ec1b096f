# Two VMM settings dropped flushes without a sign

Found by a review of the documented caveats.

**An overlay.** The guest driver trusted a write-zeroes limit that the documentation told users of QEMU's NBD client to
set by hand. With that option above a qcow2 overlay, it dropped the flushes that the overlay needs.

**Fix.** The driver also requires `VIRTIO_BLK_F_SIZE_MAX`. QEMU's own virtio-blk has no property for it, and passes it on
only from a vhost-user back end, where it is not in the data path. Daemons of every release offer it.

**Cost.** A guest on QEMU's NBD client keeps both flushes of a journal commit. Guests need the new driver.

**Firecracker's default cache type** offers the guest no flush. The daemon sees only a block device that is written and
never flushed, exactly as for a guest that calls no `fsync`, and the VMM has completed each write before it arrives. No
host-side change can make that `fsync` durable. The daemon now warns once writes span 30 s before any flush. A snapshot
of a block device sends a flush too, so one within that time hides the warning.

**Tests.** `drops_no_flush_above_an_overlay`, `reports_only_the_guest_that_has_never_flushed`.

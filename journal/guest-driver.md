# Dropping a journal commit's first flush

A guest waits for its flushes one after another, and `docs/guests.md` counts two for every `fsync` that commits the
journal. The host cannot tell the first from an `fdatasync`, because virtio-blk has no FUA: both arrive as a plain flush.
Only the guest's block layer sees `PREFLUSH|FUA`.

## Where to drop it

| Option | Result |
|---|---|
| `data=journal,journal_async_commit` | One flush, but ext4 only. It writes data twice (42 KiB per SQLite commit instead of 29), and many kernels ignore that flush's error |
| A device-mapper target | Not built. Device mapper splits such a write into an empty flush and a write before the target sees it, so the target has the host's problem |
| A bio-based stacking driver | Chosen. SQLite 213 to 107 flushes, git 120 to 61, dpkg 301 to 198 on ext4, and the same within one flush on XFS |

dpkg keeps 66% of its flushes, not the expected half. It saves 103, one for each journal commit; the other 95 are
`fsync` calls on its 100 unpacked files, whose transaction is already committed. The driver could drop a flush that
follows no write, but a fenced host's guest would then see `fsync` succeed, against promise 3. Those flushes cost no
request anyway.

## How a device declares ordered publication

| Option | Result |
|---|---|
| A virtio feature bit | VMMs pass on only the bits that they know |
| A marker in the serial number | It has 20 bytes and holds the disk's name, so a marker changes guests' `/dev/disk/by-id` paths |
| A distinctive write-zeroes limit | Chosen. It comes from wakedisk's own configuration space, so it reaches the guest only where no host block device is in between, and QEMU has a property to set it for NBD |

Stacked devices in the guest inherit limits, so the driver also requires a whole virtio disk.

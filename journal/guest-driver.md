# Dropping a journal commit's first flush

A guest waits for its flushes one after another, and `docs/guests.md` counts two for every `fsync` that commits the
journal. The host cannot tell the first from an `fdatasync`, because virtio-blk has no FUA: both arrive as a plain flush.
Only the guest's block layer sees `PREFLUSH|FUA`.

## Where to drop it

| Option | Result |
|---|---|
| `data=journal,journal_async_commit` | One flush, but ext4 only. It writes data twice (42 KiB per SQLite commit instead of 29), and many kernels ignore that flush's error |
| A device-mapper target | Not built. Device mapper splits such a write into an empty flush and a write before the target sees it, so the target has the host's problem |
| A bio-based stacking driver | Released in 0.2.0. SQLite 213 to 107 flushes, git 120 to 61, dpkg 301 to 198 on ext4, and the same within one flush on XFS. Hard to deploy: see below |
| A probe on the tracepoint `block_bio_queue` | Chosen. SQLite 213 to 107 flushes as before, in half the code |

dpkg keeps 66% of its flushes, not the expected half. It saves 103, one for each journal commit; the other 95 are
`fsync` calls on its 100 unpacked files, whose transaction is already committed. The driver could drop a flush that
follows no write, but a fenced host's guest would then see `fsync` succeed, against promise 3. Those flushes cost no
request anyway.

## Why the stacking driver went

It opened one block device and registered another, and the kernel's interfaces for both changed in most releases: it did
not compile on 5.10, and excluded 6.5 to 6.10, and so Ubuntu 24.04. The second device also showed every filesystem's UUID
twice, while the first was held exclusively, so `root=UUID=` failed on a partitioned disk. Repairing that takes more
variants of each call, a udev rule, and a hook for each kind of initramfs.

The tracepoint has the bio before the block layer splits it, and changed once since 5.10. Tracepoints are meant for
observing, so a later kernel may move this one. If its arguments change, the build fails; if it runs after the split, the
flush is merely kept. The price is `CONFIG_TRACEPOINTS`, which a minimal kernel can lack.

| Kernel | Checked | Flushes of 100 SQLite commits on a partition |
|---|---|---|
| 5.10, Debian 11 | `dkms install` in a chroot, then a boot with `root=UUID=` and the stock initramfs; udev loaded the module | 107 |
| 6.1, Debian 12 | Loaded under a mounted filesystem; host loss on ext4 and XFS | 213 to 107 |
| 6.8, Ubuntu's source with a minimal configuration | Loaded under a mounted filesystem | 212 to 107 |
| 6.12, Debian 12 | Loaded under a mounted filesystem | 213 to 107 |

## How a device declares ordered publication

| Option | Result |
|---|---|
| A virtio feature bit | VMMs pass on only the bits that they know |
| A marker in the serial number | It has 20 bytes and holds the disk's name, so a marker changes guests' `/dev/disk/by-id` paths |
| A distinctive write-zeroes limit | Chosen. It comes from wakedisk's own configuration space, so it reaches the guest only where no host block device is in between, and QEMU has a property to set it for NBD |

Stacked devices in the guest inherit limits, so the driver also requires a virtio disk.

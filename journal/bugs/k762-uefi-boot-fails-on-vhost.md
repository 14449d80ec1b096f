# K762: UEFI firmware cannot load a file of over 32 MiB from vhost-user-blk

Open. An independent test of guests found it, with QEMU 7.2 and Debian's OVMF. A `BOOTX64.EFI` of 33 or 40 MiB was "Not Found", and the host logged nothing. One of
31 MiB started, and so did the larger ones over NBD.

**Cause.** A request above `MAX_PAYLOAD_SIZE` fails, and a driver learns of that limit only through optional features. The threshold matches; the request was not traced.

**Lead.** Execute a larger request in parts, since virtio does not promise that it is atomic. No fix was attempted.

**Test.** `tests/reproductions/k762_uefi_boot_fails_on_vhost.py`.

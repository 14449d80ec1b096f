# K762: UEFI firmware could not load a file of over 32 MiB from vhost-user-blk

**Found by** an independent test of guests, with QEMU 7.2 and Debian's OVMF. A `BOOTX64.EFI` of 33 MiB was "Not Found", and the host logged nothing.

**Cause.** A request above `MAX_PAYLOAD_SIZE` failed, and a driver learns of that limit only through optional features.

**Fix.** Such a request runs in parts of 32 MiB, since virtio does not promise that it is atomic. It stays in the available ring until its last part starts. A task that ran all parts would have been
shorter, but a stop waits for what has started, which would have been 4 GiB for each queue.

**Cost.** Later requests of that queue wait for all parts but the last. Other requests pay one comparison; that was not timed.

**Test.** `executes_a_request_above_the_payload_limit_in_parts`. It fails with the former limit.

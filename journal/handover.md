# Hand-over

## Problem

A graceful restart closes every socket. QEMU reconnects if it is told to; Firecracker does not, so an upgrade ended its
guests. The target: no reconnect setting, no error, and a pause of at most 0.5 s with 100 busy disks.

## Options

The standard store answers each request in 20 to 200 ms, so the pause is set by the number of consecutive requests in
it, and the slowest of 100 disks is near their worst case. Only the last option was built; the others' pauses are computed.

| Option | Consecutive requests while the guest waits | Slowest of 100 disks |
|---|---|---|
| Keep the descriptors in systemd's store, or across `exec` | Suspend 2, retire the log, probe, register, resume 2 or more | Seconds |
| Two processes at once; suspend in one, resume in the other | Pack, swap, read, swap | 530 ms even without the read |
| Pass the whole engine's memory | None | Least, but every structure of the log and of a disk becomes a format between releases |
| **Two processes; one swap that is a sleep and a resume** | Pack, swap | 400 ms |

The swap is `sleep_disk` followed by `wake_disk`, so its only new behaviour is that one process writes the head and
another acts on it later. The `takeover` model checks that with sealed logs, forced wakes and log switches. The simulator
runs them with [crashes of either process](guest-survival.md#a-crash-during-an-upgrade).

## Measurements

`bench upgrade`: the slowest request of any of 100 disks, in ms, one figure per run. The 32-core machine had a load
average of 75 to 120, and the hosts ran at nice -10; the slowest flush *before* the upgrade was 180 to 320 ms without log
stores.

| Step | Build | Write or flush | Read |
|---|---|---|---|
| The first version | Debug | 400, 521, 391 | **708, 887, 711** |
| New cache entries move with the disk, and the drain starts between two flushes | Debug | 404, **617**, 424, **518** | 404, **606**, 422, **519** |
| The same with log stores | Release | **571, 561, 704, 947, 576** | **568, 560, 696, 936, 617** |
| A queued checkpoint finishes before the pause; log stores | Release | **520, 587**, 399 | **503, 582**, 397 |
| The same without log stores | Release | 390, 423, 413 | 385, 415, 401 |

The two changes of the second row were measured only together. The median disk's slowest read fell from 430 to 260 ms.

- **Reads were slowest at first.** The cache directory passes to the successor before the disks do, so the runs and
  frames of the last two checkpoints were in neither cache. They now stay in memory and move with their disk.
- **With log stores the target was missed in two runs of three.** These guests flush ten times as often, so the log turns
  over every few seconds, and a background checkpoint ran ahead of the last one: with `--log-size-target 16G` the figure
  was 449 instead of 812 (debug build). Waiting for queued checkpoints removed most of that. The guess that the rest was the
  larger last pack was wrong: it has 80 to 320 KiB, and takes one round trip. In a trace, the one disk over 500 ms had
  begun a background checkpoint during the 13 ms of its drain, and so waited for four requests instead of two. The
  checkpointer now postpones such work for a second once a hand-over prepares the disk. On aged disks of 4 GiB and an idle
  8-core machine: 908, 658, 775 and 432 ms at d636a3c, 508 and 419 at bf055ae, and 416, 380 and 396 with the postponement.
  The first of those two gains was not traced.
- **Bulk writers miss it:** 1,650 ms with 100 disks that write 1 MiB per flush, where flushes take up to 460 ms anyway.
  Throttling guests before their pause, as live migration does, was not tried.
- **500 disks:** 565 ms in a debug build and 835 ms in a release build, one run each, in 10 to 12 s.

Host block devices were not timed, since the measuring machine's kernel has no NBD driver. They use NBD's code, and the
kernel's side of the socket is not involved.

## What went wrong

- **systemd killed the host on the next restart.** The successor was the old daemon's child when `MAINPID=` named it.
  systemd 252 does not wait for such a process, so `systemctl restart` sent SIGKILL right after SIGTERM, which lost unflushed
  writes. Only a run under a real systemd showed it. The successor is now started with a double fork.
- **The old process failed at its exit** when it tried to suspend an export whose removal was still queued.

## Details

- The `vhost` crate keeps the negotiated features private. The successor replays three messages on a socket pair, and then
  puts the VMM's socket under the handler's descriptor with `dup3`.
- A vhost-user message is read only once all of it is in the socket, so a part of one passes to the successor. The crate's
  blocking read had let such a part stop an upgrade for ever.
- NBD passes the unread and unsent bytes, so a hand-over never waits for a client.
- The cache is saved with a random nonce that only the successor is told. After an abandoned hand-over the old process
  keeps inserting, so no later process may trust that header.
- Messages are CBOR with field names, because they cross releases.

## A regression that was noise

Three runs of `bench upgrade --disks 20` gave a median pause of 267 ms for a build of 0.5.0, against 225 for 0.4.0. Twelve runs of each, side
by side on a busy machine, gave 262 ms (213 to 390) against 266 (206 to 349), and with a constant latency of 100 ms, 278 and 310 against 315 and 329.
The pause is the sum of two or three uniform latencies, and a median of 20 disks varies by more than the difference. Compare it with many runs.

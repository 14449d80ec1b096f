# Suspended disks

## Problem

At f96b031 a graceful restart put each disk to sleep. For those seconds nothing told it from a disk without a guest, so
a `delete`, a restore or an unforced wake succeeded under a running VM. Outside a restart all three were refused.

## Options

| Option | Outcome |
|---|---|
| Keep the holder in the head | Rejected: the host retires its log, and a head that names a recovered log is released |
| A mark in the log's descriptor | Rejected: a wake would need a second read, and could race with the mark |
| `suspended_by` in the head | Chosen. The swap that releases the disk sets it, and every refusal is decided on the version that would be swapped |
| The same, with a timeout | Rejected: it needs a wall clock, and removes the protection just when a restart is slow |

## Decisions

- A suspended disk refuses what an awake one refuses, and `sleep` and `wake --force` work on both, so a program that
  handles `held_elsewhere` needs no new path. A resize is refused too, since on a released head it ends the attachment.
- A reboot stops the daemon gracefully and then erases `/run` with its resume records. An unforced wake therefore works
  on the suspending host itself. Names need not be unique, so the API URL must match too.
- Snapshots and compaction change neither the content nor the attachment, and stay allowed.
- It has no content version, because its guest can write again without a wake.
- A resume still requires only `is_resumable` and the attachment id, which is all that f96b031 stored.

The model is unchanged. It lets any host wake a released disk, as a forced wake does, and a suspension only removes
steps from that.

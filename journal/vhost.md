# The vhost-user-blk data path

## Problem

Serve virtqueues from the same block device as NBD, at twice its warm IOPS, with reconnection after a graceful restart.
Figures use the method of [nbd.md](nbd.md), on the same oversubscribed machine, with libblkio on one queue as the client.

## Framework

`vhost-user-backend` keeps two threads per device, and its event loop is synchronous, so every flush would cross to the
runtime and back. It was read, not measured. The server instead implements the message handler of the `vhost` crate, and
runs each queue as a task.

The first version kept one control thread per connection, on the guess that a blocked thread is cheap. With 1,000
connections the server's memory was 625 MiB. With a thread that lasts only for a burst of messages it is 55 to 63 MiB.
The runtime's blocking pool was not used: a message can wait for a stalled request, which may need that pool.

## Polling

The guess was that shared memory alone would double NBD's rate. It did not: without polling, depth 1 was *slower* than
NBD. Both need two wake-ups per request. The likely cause is that a Unix socket hints the scheduler to run the woken
thread on the waker's core, and an eventfd does not.

Reads from the memory device, in thousands per second (3 runs, load 23 to 27). A polling client stands for a vCPU under
halt polling.

| Server | Sleeping client, depth 1 | Depth 32 | Polling client, depth 1 | Depth 32 |
|---|---|---|---|---|
| NBD | 40 (38–42) | 287 (253–314) | 23 (23–24) | 343 (289–383) |
| No polling | 18 (13–24) | 291 (281–293) | 30 (29–33) | 383 (344–383) |
| Polling for 50 µs | 25 (23–40) | 328 (326–332) | 133 (116–174) | 360 (328–376) |
| **Polling for 150 µs** | 30 (27–32) | 371 (325–383) | 168 (129–179) | 381 (360–423) |
| The same, notifying per 1,024 requests instead of 8 | 30 (30–33) | 324 (271–331) | 180 (140–187) | 297 (295–426) |

A queue is polled only if its last request arrived within the polling period. With 1,000 guests that each commit every
20 to 25 ms, the server used 23 to 33 µs of CPU per commit, against 24 to 27 µs for NBD.

## Result

A real host with a warm cache, beside qemu-storage-daemon 10.0 (an iothread, io_uring, a file in the page cache); 3 runs,
load 56 to 87.

| Client | Case | NBD | vhost-user-blk | qemu-storage-daemon |
|---|---|---|---|---|
| Polling | Read, depth 1 | 16 (15–18) | 105 (83–139) | 24 (15–27) |
| | Read, depth 32 | 122 (83–157) | 172 (165–262) | 172 (148–204) |
| | Write, depth 1 | 15 (15–17) | 98 (94–108) | 17 (11–31) |
| | Write, depth 32 | 97 (88–111) | 262 (165–270) | 66 (66–69) |
| Sleeping | Read, depth 1 | 35 (32–37) | 42 (37–43) | 61 (31–68) |
| | Read, depth 32 | 137 (130–153) | 127 (118–164) | 66 (66–70) |
| | Write, depth 1 | 31 (24–31) | 28 (27–31) | 12 (8–33) |
| | Write, depth 32 | 120 (114–130) | 121 (109–137) | 82 (73–93) |

**The 2x target is met only with a polling client,** and there not for reads at depth 32. Against NBD's better result,
with a sleeping client, depth 1 is 3x. With a sleeping client the two protocols are about equal: its own wake-up is the
limit at depth 1, and at depth 32 NBD's batching has already amortized the system calls. Several queues would use
several cores, which one NBD connection cannot; that was not measured.

Data passes through a buffer of the server, which costs one more copy. Reading straight into guest memory would let the
guest alter bytes while their checksum is verified, and show it the leftovers of a failed cache lookup.

## Reconnection

A graceful stop drains every queue before it closes the socket, so the used index in guest memory equals the number of requests taken.
A queue resumes there, whatever base the VMM sends. Every control message that changes a queue drains and restarts it, which leaves
the data path without locks for inline requests.

After a crash that index is not enough. Reads overtake a flush, so resuming there would skip the flush and complete a read twice, and the
guest may have overwritten the flush's slot of the available ring.

| Option | Result |
|---|---|
| Publish completions in order | Needs no state, but every read waits for the flush before it: 50 ms on the standard store |
| A table in the daemon's own tmpfs | Works with any VMM. But nothing tells the next daemon that the guest reset the device meanwhile, and a wrong guess executes a stale write |
| `VHOST_USER_PROTOCOL_F_INFLIGHT_SHMFD` | Chosen. The VMM keeps the table, and discards it with the device's state |

The specification suggests a layout with a flag, a counter and a list for each descriptor, and a copy of the used index, all updated for every
request. The layout is the server's own, and ours is one word for each descriptor:

- A request that completes inline is never entered. If the server dies first, it is the next one in the available ring.
- Completion stores the ring's current index in the word, advances the ring, and clears the word. After a crash, the request is
  in flight if and only if the ring still has that index. That replaces the specification's list of the last batch.
- Zeros are a valid table, so there is no initialization that a crash could interrupt.

`virtio_queue` builds a descriptor chain only from an available ring. The recovered heads therefore go into a private ring, in a region appended to
a copy of the memory map, instead of through a second parser of chains.

libblkio negotiates no region, and nor did any connection that an upgrade took over from 0.4.0. A fresh region says nothing about such a ring,
so the refusal cannot be left to the next server. While its used ring may have a gap, the queue marks the write journal as unresumable.

## Traps

- Without `VIRTIO_BLK_F_CONFIG_WCE`, a QEMU guest sees `write back` with no `config-wce=off`. The guest test asserts it.
- Cloud Hypervisor reads the configuration at offset 0x100, and QEMU at 0. The first version would have reported a
  capacity of zero to it. This was found by reading its source, and is tested only with the `vhost` crate's front end.
- A malformed chain has no status byte. Completing it could look like a success, so it stops the queue.

## Guest tests and fuzzing

With flushes removed from the NBD server, the host-loss guest test fails, as it should.

`data=journal,journal_async_commit` was expected to hide flush errors, as it does in the upstream source that was read.
With a server that fails every flush, `fsync` failed on Debian's 6.1.0-61. The three host-loss tests also passed once with
those mount options.

60,000 connections with mutated rings caused no panic and no hang. That run preceded the change to the control thread.

## One boot that printed nothing

At 0d36b9a, `vhost_guest_keeps_its_commits_after_host_loss` failed once: after the takeover, the second guest printed nothing
for 300 s. The new host had woken the disk, and logged no stall and no error. The guest boots with `quiet`, so its empty
console does not tell a request that was never answered from a hang of the emulated kernel. The test then passed 160 times,
20 at once. Reading the two recent changes on that path, `wait_for_message` and the pool of compute threads, showed no lost
wake-up. The cause is unknown, and nothing was changed.

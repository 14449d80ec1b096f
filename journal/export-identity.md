# Which reconnecting guests are served

## Problem

QEMU and the kernel's NBD client reconnect by themselves and resend only the requests in flight. After `kill -9`, writes
that the guest saw complete but had not flushed are gone. If the guest reconnects, its next flush succeeds and vouches
for them, which corrupts its filesystem silently. After a graceful restart, the same guest has to be served.

## Options

These were reasoned, not measured.

| Option | Outcome |
|---|---|
| A stable `NAME.sock` | The most convenient, and unsafe as above. A name of 128 bytes does not fit in a socket path either. |
| A stable socket, with the attachment id in the NBD export name | Safe for NBD, but vhost-user has no export name. |
| Passing descriptors to the next process | The guest sees no disconnection, but it needs a supervisor and a transfer of protocol state. |
| `ATTACHMENT_ID.sock` (chosen) | One rule for both protocols, and a fixed length. The caller has to read the path from `wake`. |

## Resumption

A terminating daemon writes one record per disk beside the sockets. Two conditions are less obvious than they look.

- A successful sleep is not enough to write a record. Sleep is idempotent, so it also succeeds for a disk that was taken
  over and is asleep again. The daemon flushes through the export's own handle first, which fails for a lost disk.
- The attachment id is not enough to resume. Recovery keeps the id, so a record that outlived one resumption would be
  valid again after a later `kill -9`. The record is removed before the socket is bound, and the head has a flag that
  only a clean sleep sets. A test restores a consumed record to check the flag alone.

## A lost disk

Closing the connection of a fenced disk makes a reconnecting client wait out its reconnection delay. The daemon removes
the socket file at once and keeps the connection for 60 s instead, so requests fail immediately.

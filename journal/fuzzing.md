# Coverage-guided fuzzing

The seeded mutation tests had no feedback, so nobody knew which branches of the parsers they reached. `tools/fuzz` adds
libFuzzer targets. They drive the servers through their sockets, since the parsers are interleaved with buffering and
budgets, which is where a bug would more likely be.

| Target | Inputs run | Minutes, one core of a busy machine | Edges, dependencies included | Inputs kept |
|---|---|---|---|---|
| `nbd` | 440,000 | 4 | 3,186 | 31 |
| `virtio` | 51,000 | 6 | 4,692 | 61 |
| `import` | 107,000 | 4 | 20,445 | 12 |
| `keys` | 4,080,000 | 2 | 442 | 90 |
| `objects` | 659,000 | 2 | 6,633 | 554 |

No target failed. These runs are short, and had overflow checks and debug assertions but no sanitizer.

- One binary has all targets, and is a workspace member: a separate `fuzz/` workspace would need a second lock file and
  escape clippy.
- With its temporary files on the disk, `nbd` ran 780 inputs/s and `virtio` 70. In `/dev/shm` they ran 2,860 and 200.
  `virtio` stays slow because each input gets a new runtime, server and vhost-user handshake.
- `objects` was seeded with the sections of the format 1 fixture, decompressed too, and with their format 2 encodings.
- Not covered: the event index of virtqueues, vhost-user's control messages (the VMM is trusted), the NBD client, and
  messages between hosts.

# An archive for the records that a takeover cannot replay

## Problem

A takeover without a tenant's key kept the whole log, including its streams on the log servers. Their proofs assume that data lives for half a
minute: a live host replaces a group within seconds of a server's restart, and nobody does that for a dead one. A test disabled a tenant,
crashed its host, restarted each server in turn and replaced one drive. After `tenant enable`, the wake failed with `log_unavailable` for ever.
The first mitigation, a repair as soon as the key returns, did not help, since a tenant can stay disabled for months.

The key was only one cause. A disk with an unreadable head kept the streams in the same way, and so did log stores.

## Options

| Option | Verdict |
|---|---|
| Let a takeover use a disabled tenant's key | No help for a lost record or a silent key store, and `disable` would no longer keep keys out of memory |
| Release the disk without the key, with a manifest that names its records | A record's block numbers are inside its ciphertext, so every reader of manifests, GC and backups would need a second kind of run |
| Let a live host adopt the group, and move it after each restart | A second writer for streams, and the servers' space stays in use |
| Copy in the background, after `Recovered` | A `Recovered` descriptor is final, so this needs a second object that decides races, and a task that survives its host |
| **Copy before `Recovered`, and list the copies in that swap** | Chosen. The swap that already picks one recoverer's result publishes its archive too |

The copies are ordinary commit objects in one more lane, so the index, repacking, peers, `fsck` and the sweeps read them with the code that they had.

## Details that the first design had wrong

- **Only the unbroken chain** is what a release replays, but is too little here. A release swaps the head, which stops the old holder's late checkpoint. A held
  head is not swapped, so that checkpoint can close a gap, and the holder then acknowledges the records after it.
- **Only the records after the head's generation** would be fewer bytes, but the head may be the unreadable part, or be restored later.
- **Damaged records copied as they are** would free the servers in every case, and delete the intact copy of a server that is down. Such a disk keeps the streams.
  The list is by disk, so that its damage does not leave another tenant's flushes on the servers.
- **Consecutive slot numbers** collide between racing recoverers, which can see different unacknowledged batches. They are random.

## Tests

Each of the three rules was removed from the engine in turn, and its test in `tenants::archives` failed. The simulator's audits without a key now lose all log servers and
log stores before the key returns.

## Cost

Nothing changes for a takeover that releases every disk. Otherwise `Recovered` follows one more read of the held disks' records, and a PUT for each 8 MiB, eight at a time.
Other disks with records are released before that. Those without any wait for it, for at most 5 s.

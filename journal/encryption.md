# Encryption with keys for each tenant

## Problem

A customer's data must be unreadable without its key, in every place that stores it, and must become unreadable on request. A key that is
missing for a while must not be mistaken for damage, since damage lets an operator discard a log.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where to encrypt | In sections, after compression. The checksum covers the ciphertext, so log servers, fsck and the choice of an intact copy need no key | XTS at the block layer: no compression and no authentication. Whole objects: no range reads |
| Nonces | AES-256-GCM from `aws-lc-rs` under an HMAC subkey for each random salt and context, for 40 bytes a section | Nonces from record ids, which a replaced holder or a restored bucket repeats. Random 96-bit nonces, which limit a key to 2^32 sections: five days at 10,000 flushes/s |
| Key ids | Fingerprints | Version numbers: after a restore of an old record, a second key with the same number would look like damage |
| Where keys are | A second bucket | The main bucket, of which any copy or old version would undo `destroy` |
| Who writes the key store | The host that gets a `tenant` command, so that tokens and the audit log apply | The CLI, which would need the master key |
| Rotation | Publish the key, wait 2.5 s, activate it | One swap: a takeover with a 2 s old record would lack the key of the newest flushes |
| A lost record | A marker in the main bucket makes `create` and `rewrap` refuse | Creating the tenant again: restoring the old record would then erase the new key |
| A wrong key store | The main bucket names the key store's random id, from the first start. A host with another URL refuses to start; one with the recorded URL has a lost key store, and starts for its plaintext guests | Binding the URL, which forbids a move. Binding at the first `tenant create`, which can go to the host with the mistyped prefix. Always refusing to start, which turns the loss of the key store into an outage of plaintext disks |
| A missing record of an awake disk | The guest continues | Sleeping it, which turns a mistake in the key store into an outage |
| Shared tenants | Cannot be disabled or destroyed | A search for other tenants' forks, which races with new ones |
| A fork of a shared tenant's disk | Needs `--tenant` | The parent's tenant, as for other forks: one forgotten flag put a customer's writes in a disk that every tenant can fork, and no `destroy` erases |
| A drain while a guest waits for its key | Removes the write journal, and leaves the head alone | Ending the attachment in the held head, which would be the only swap that changes an attachment and keeps its holder |
| `destroy` | Needs the tenant's id and 7 days in the disabled state; names are never reused | A prompt, which scripts skip |
| Backups | The target has its own keys, and follows the source's state after its own delay | The source's keys: the backup would not survive the loss of the source's key store, or a stolen admin token |
| Core dumps | The process is not dumpable once it has a master key | Excluding the keys' pages, which misses their copies on stacks and in the cipher library |

## The cache

A hit should cost about 2 µs, and the index of 0.4.0 has 8 bytes of checksum for each block. An AEAD needs 16 for its tag, and a nonce that never repeats.

| Option | Result |
|---|---|
| The AEGIS checksum as a synthetic IV for an AEGIS keystream | Built first, since it fits in 8 bytes. Removed: it was our own composition, without review, and had a 64-bit tag |
| AES-GCM with the block's location as the nonce | A restored bucket reuses pack ids, so nonces would repeat |
| AES-GCM-SIV with that nonce | Safe, but its tag alone takes 970 ns per block ([measured](cache.md)) |
| AES-GCM with random nonces | Limits a key to 2^32 blocks, which is 16 TiB of inserts |
| **AES-GCM with a counter, under an HKDF key for each random salt** | Chosen. Two loads of a tenant's keys repeat a nonce only if their 64-bit salts are equal and their 64-bit counters, which start at random, overlap |

The salt and the tag take 24 bytes for each encrypted block, in an array and a file of their own. Plaintext entries keep their format and their
AEGIS MAC, so the cache of 0.4.0 stays warm in an upgrade. An entry does not depend on the process, so a hand-over passes ciphertext.

## Write journals

A host's write journal is plaintext. It is on a tmpfs, so it is memory like the dirty blocks that it mirrors.

## Tests of the rules

Each of the models' seven rules was removed from the engine in turn, and its test failed. Without `HoldDiskWithoutKey`, 8 of the first 20 simulator
seeds with tenants fail too.

The simulator found that a fork for a tenant with a lost record failed with `not_found`. It now checks the tenant's marker, and fails with `key_unavailable`.
It also found that fsck reported the slots of a log as missing if a repair deleted them during the check. That race predates keys, but was far rarer.

## Cost

[The figures](../docs/benchmarks.md#encryption) meet the target of 5% for sequential I/O.

**Flushes.** At 3,000 a second, the cipher's functions are about 2.5% of the guest threads' samples: 1% for AES-GCM, and the rest for the salt, the HMAC and the key schedule of each record, with cold caches.
With the encryption of packs and of the cache, a flush takes 3 to 6% more CPU time in the host, in seven pairs of seven with log servers. That is within a factor of two of the cipher alone. One thread
runs these flushes and is busy for most of the time, so queueing probably amplifies it: the median rose by 8% on idle cores, and by −2 to 15% in six pairs on a busy machine.
The p99 of those pairs changed by −34 to +39%, and that of the idle pair doubled. No cause for that was found in the profile, and runs of 12 s cannot resolve 5% of it.

**Warm reads.** Decryption is 6% of the guest thread's samples, and the load of the tag, a cache miss, probably 3% more, whereas a plaintext block's MAC is about 2%. So a thread that is saturated loses about 7%.
On idle cores, where fio was probably the limit, three runs gave 114, 106 and 97 thousand reads a second, against 113, 104 and 104 in plaintext. Two runs beside other load lost 10%.

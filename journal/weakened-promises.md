# Weakened promises, added limits and risky defaults of 0.5.0

An independent comparison of the manuals of 0.4.0 and 0.5.0 listed the promises that had become weaker (W), the added limits (Y), and the places where default settings can
lose data, answer wrongly or leak (Z). Each row was checked against the code of 0.6.0, by reading unless it names a bug. A bug's id leads to its file in [bugs/](bugs), and the
README's [known issues](../README.md#known-issues) have those that are open.

We had guessed that most rows were the price of a design. Four defaults, and two of the three cases that had been blamed on MinIO, could be fixed.

| Id | In 0.5.0 | Outcome |
|---|---|---|
| W1 | Flushes succeed on log servers while the bucket is down | The purpose of that option, which is off by default. The README's promises now say so (K642) |
| W2 | `--request-deadline` does not apply during an upgrade | Fixed: K353 |
| W3 | A host that is cut off from the store is never taken over | Kept. A takeover on that evidence ended healthy guests (K65), since a peer cannot tell whose path to the store has failed. `hosts` shows it as `stalled`, and `wake --force` moves a disk |
| W4 | A raw copy needs stopped hosts, and a copy deletes the original's records | The immediate deletion is fixed (K560). The rest has no fix: K80, K177 and K560 each show two histories that leave the same objects. A wake and `fsck` report a head that is older than its log |
| W5 | A restore or purge fails until a lost log is abandoned | Kept: giving up after 10 s discarded other disks' flushes. That they still failed afterwards is K835, and the command's timeout K834 |
| W6 | A timed-out request can affect later state | A destructive request without a precondition or deadline is refused, and the CLI always sends a deadline. A failed forced wake can still have ended the guest that it named: its fence must precede its success |
| W7 | A crash's leftovers wait for the audit | Space only. Work that GC dropped without a crash is fixed (K611, K615, K616). `wakedisk gc` collects at once |
| W8 | A DELETE that a proxy has queued can harm a restored bucket | No client can recall a request, and a restored key equals the deleted one. `fsck` reports the missing pack, and reads fail. A backup needs no such restore |
| W9 | A scan evicts 42% of a small cache | Counted as a bug again: K364 has its state |
| W10 | A hung cache blocks the exit; a slow zone slows flushes | Both stay open, and the files of K85 and K104 show why. A second daemon now resumes the guests beside a hung one (K881) |
| W11 | Every fourth fork of a chain waits up to 5 s for compaction | Kept: K23 has the two designs without a wait, one useless and one unsafe |
| W12 | Listings omit the disks of a late host of 0.4.0 | Such hosts are unsupported (K595), and 0.5.0 cannot start on format 6. `fsck --repair-index` finds such a disk |
| W13 | Five promises vanished | K641: all hold, and are tested and stated again |
| W14 | The pin of an earlier release's unfinished fork stays | It equals the pin of a lost head (K294). `fsck` reports it, and `--release-pin` frees it |
| W15 | Block devices were removed | Kept. A loop device on a file replaces them |
| W16 | A start after a crash skips the check of the store | Fixed: K540 to K543 |
| Y1 | The store is consistent after its own crash | Fixed for commits and new heads: K335, K338. K337 shows why alternating versions remain |
| Y2 | `If-Match` fails for an absent key | Fixed: K279 |
| Y3 | At most one log server loses data | The definition of a quorum of two. A copied file is detected (K562); a rolled-back device cannot be (K742) |
| Y4 | A server is erased only while the other zones run | Otherwise the takeover waits and names the servers, which loses nothing. `fsck` gives the signal to continue (K563) |
| Y5 | A copy of the bucket has another URL | Fixed within `log-retention`: K560 |
| Y6 | The master key and the key store survive | See Z10 |
| Y7 | Nothing writes an earlier journal back | Fixed: K640, K732 |
| Y8 | A disabled tenant's changes stay behind in the backup | Counted as a bug again: K442 has its state |
| Y9 | A stall of a minute lets hosts exceed a quota | A reservation must expire, or a crashed host would hold it for ever, and the store cannot fence a PUT by another key. The excess is those requests, and the next count sees it |
| Y10 | A takeover exceeds its memory bound | Counted as a bug again: K22 has its state |
| Y11 | The log of a process that has handed over can be taken over | That log holds no disk, so no guest notices. The campaign allows it only after the last disk has moved |
| Y12 | A log server keeps purged data | **Open: K838** |
| Y13 | `drain --discard-unflushed` without a key leaves disks `interrupted` | The true state: their logs cannot be replayed without the key. Nothing is lost |
| Y14 | Nothing enforces unique host names | Fixed: K590 |
| Y15 | Linux 5.14, a tmpfs, more memory | The price of surviving a crash. `unprotected_disks` shows a guest without a journal |
| Y16 | Reserved names; refused stores | A refusal that prevents a loss |
| Y17 | Only the previous release upgrades; `finalize` is final | A refusal. Data of every release opens |
| Y18 | The first write after a reconnection waits for the bucket | One PUT, which lets a crash spare idle disks the `unflushed_writes` error |
| Z1 | A replaced host whose clock has stopped serves old reads for 1.5 s | It sees what a host that was not replaced sees (K5). Only a request for each read tells them apart, which `--no-lease` sends, and which would make the cache useless |
| Z2 | The loss of a crashed host's last commits goes unnoticed | The bucket then equals that of a host that crashed a second earlier (K7). Any loss that a heartbeat or commit has followed is `damaged` |
| Z3 | A VMM that drops flushes loses writes | A dropped flush never reaches the host, and a timer would only narrow the loss. Where the protocol shows it, the host is already safe: a vhost-user driver without `VIRTIO_BLK_F_FLUSH` gets write-through, as a file does by default. On NBD, or with `--write-cache`, `status`, the log and a metric report the guest after 30 s |
| Z4 | A plain wake, restore or delete ends a paused or restarting guest | Fixed: K771, K812. `--force` waits for a holder that makes progress (K550) |
| Z5 | The CLI's `sleep` ends whichever attachment it finds | Fixed: K831 |
| Z6 | A wake checks no content version | Only the caller knows that it will resume a memory snapshot, and which. A wake to boot and a wake to resume are the same request, and the VMM's first read is too. The examples pass the version |
| Z7 | `create` succeeds on a disk with data | Fixed in the CLI: K830. The API's PUT stays idempotent, and answers `already_existed` |
| Z8 | A wrong or emptied source expires backups | Fixed: K510, K511, K514. A deletion with the source's admin token is a real deletion, and `backup-keep-deleted` is the time to notice it |
| Z9 | The restore point of a crashed host's disk has no mark | Fixed: K515. It is listed as `last-flush`, and replaced once the disk has every write |
| Z10 | Keys have no copy | A copy in the main bucket would defeat `destroy`. A missing or outdated record is detected, and loses nothing once it is back (K502) |
| Z11 | A running copy deletes the original's records | See W4 |
| Z12 | GC ends the guest of a host that is away for a day | **Open: K837.** Another host's shorter setting no longer applies (K781) |
| Z13, Z14 | Hosts of 0.4.0 end guests, and create unlisted disks | Ended by refusing that release (K595), not by a fix. `finalize` spares waiting guests (K553) |
| Z15 | A disk without a tenant is plaintext | Encryption needs a master key that only the operator can keep. The directories of caches, journals and log servers are private |
| Z16 | Write journals are plaintext, and can be swapped out | The packaged unit now forbids swap. **The rest is open: K836** |
| Z17 | A purge leaves copies | On log servers: **K838**. Log stores keep only a crashed host's records, which a copy of the bucket must not delete at once (K560). Backups and forks keep data on purpose. A dropped erasure is fixed (K615) |
| Z18 | A copy of the key store undoes `destroy`; a writer of the bucket can change a tenant's disk | The main bucket now records the destruction. Whoever can write the bucket can do all that a host without the key can, such as a purge followed by a `create`, and no reader has a second source against which to detect a rollback. Authenticated indexes would detect rearranged blocks; they are a new format, and were not built |
| Z19 | Core dumps have disk data and credentials | Fixed: K832 |
| Z20 | `allow-cleartext-tokens` also sends data in plaintext | Not a default: without it or TLS, a host refuses every address but loopback |
| Z21 | `prefix=team-a` matches `team-ab`; `fork-from=` and `backup` read data; `WAKEDISK_TOKEN` has every right | Overlapping tokens are refused (K778). Without a second token, nothing shows whether `prefix=vm` is meant to reach `vm1`. A fork or a backup is a read, and the only token of a cluster must be the hosts' own |
| Z22 | No quota by default; rates apply on each host; a lost host's totals are lost; audit lines are dropped | The audit is fixed: K833. No default quota suits every token. A rate across hosts, or totals that survive a machine, would add requests to the store that no guest needs; `status` has the running totals |
| Z23 | Two hosts with one name | Fixed: K590 |

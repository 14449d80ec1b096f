# A hand-over had no acknowledgement

Found by independent tests of upgrades, and of recorded histories.

The predecessor counted a disk as moved once it had sent it, so `upgrade` succeeded although adoptions had failed. They
failed on a full `--socket-dir`. At the descriptor limit, one truncated message ended the successor with all its guests.
A hung cache device took every blocking thread. If the predecessor died between a swap and its message, the head named a
live log whose process had never opened the disk, and nothing released it.

**Fix.**

- An adopted connection needs no file, so a failure to create one is only logged.
- Both processes refuse a hand-over above 70% of the descriptor limit. The successor bounds its concurrent adoptions, and
  peeks at each batch of descriptors, so that it can wait for free ones. A message that is lost anyway affects one disk.
- At most 64 threads insert cache entries.
- The successor answers `Done` with the disks that it serves. `Ready` announces that, so 0.3.0 works on either side.
- After any loss the successor recovers its own log. A list of names in `Begin` was rejected: it misses a swap that lands
  after the check, and a predecessor of 0.3.0 sends none.

**Cost.** The predecessor exits only after the last adoption. After a loss, the other guests stall for one log switch.

**Tests.** Those in `handover/adoption.rs`. Only `hung_cache_during_upgrade.py` covers the cache device.

## A longer shortage

After 30 s without a free descriptor, the successor dropped the disk and ended its guest. It now waits without a timeout, as for the store, and
also until the server can duplicate what it has received. The operator can end the wait with `prlimit`, which the log says.

Handing the disk back was rejected: the process that cannot receive a descriptor cannot pass its other guests back either, and one process must end
up with all disks. If the successor dies, its guests end as in any crash. The predecessor cannot continue them, since it does not know
which of their writes the successor has completed.

**Cost.** API requests and a stop wait too. **Tests.** `disk_waits_for_free_descriptors_in_the_successor` now holds the shortage for 35 s, and
`upgrade/unserved_disk_is_not_handed_back.py` for 40 s. `command_reports_a_disk_that_the_successor_could_not_receive` relied on the timeout, and
now kills the waiting successor.

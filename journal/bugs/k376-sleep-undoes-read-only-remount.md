# K376: a sleep undoes a concurrent read-only remount

Open. An independent test of the fix of [K329](k329-lazy-initialization-fails-sleep.md), which caused it, ran `mount -o remount,ro` during a sleep. In 2 of 8 attempts
the remount succeeded and the superblock was writable afterwards. The stored filesystem had `needs_recovery`, and lacked no write.

**Cause.** `stop_lazy_initialization` reads the mount table, and then reconfigures the ext4. A reconfiguration without the flag `ro` makes an ext4 writable,
and it waits for the remount's lock of the superblock. Linux offers no reconfiguration that is conditional on the current flag, and a later check cannot tell that a
remount came in between.

The fix of K329 stays, since that bug failed sleeps in plain use, and this one needs two concurrent commands.

**Tests.** `guests/delayed_fspick_undoes_read_only_remount.py` forces the race. `guests/sleep_undoes_read_only_remount.py` meets it by chance.

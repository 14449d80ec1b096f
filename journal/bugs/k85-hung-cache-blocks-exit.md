# A hung cache filesystem keeps the daemon from exiting

Found by an independent test of open leads. **Not fixed.**

The stop itself completes: the daemon suspends its disks, and closes its port and the lock of `--socket-dir`. Threads that
write to the cache stay in an uninterruptible `pwritev`, and Linux reports a process's exit only after its last thread's.

Skipping the final save of the cache is not enough, since earlier writes hang too. Cache I/O in a child process would let
the daemon exit, but systemd waits for every process of the unit, and a timeout there would also kill a daemon that waits
for the store. Neither was built.

**A later attempt.** A prototype in C made each write in a short-lived process that shares the memory and descriptors of its parent, and ran on a frozen ext4.
The parent then exited, which a parent with a writing thread did not. That still restarts no host:

- The writer keeps the shared descriptors, and with them the lock of the cache directory, so the next daemon would refuse that directory.
- As the first process of a PID namespace, the parent still did not exit. systemd likewise waits for the writer.
- A write of 4 KiB took 84 µs of processor time instead of 0.5 µs, on a loaded machine.

**A third look, without a prototype.** A finite `TimeoutStopSec`, which the daemon extends while it waits for the store, would let systemd give the process up after four timeouts. Release 0.5.0 under that unit would be
killed during an outage, and systemd's own `mkdir` of `CacheDirectory` waits for a frozen filesystem too. So no process that writes the cache can be made to exit, and no unit that contains one can be made to stop.
A separate cache service would work, at the price of a message for every insertion.

What was fixed is the next start: while guests wait, it no longer needs the cache's lock ([K881](k881-cache-directory-blocks-restart.md)). A daemon that is started beside the hung one resumes them with the same settings.

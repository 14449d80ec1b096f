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

# K832: core dumps had disk data, tokens and the store's keys

**Found by** an independent comparison of the manuals. A panic aborts the process, and only a daemon with a key store forbade its dump. Log servers and the CLI did not.

**Fix.** Every `wakedisk` process clears its `coredump_filter`, so a dump has its registers and none of its memory. An operator can set the filter again on a running process.

| Rejected | Reason |
|---|---|
| `RLIMIT_CORE` of 0 | The kernel ignores it if `core_pattern` names a program |
| `PR_SET_DUMPABLE` everywhere | It also hides `/proc/PID/fd` from the daemon's own user, and forbids profilers |

**Cost.** A dump no longer gives a backtrace. The log has that of a panic, with `RUST_BACKTRACE=1`.

**Test.** `core_dump_of_a_host_has_none_of_its_memory`, seen to fail on the earlier binary. A real dump of dev-store had 4.8 MiB and a secret of its environment before, and 160 KiB without it after.

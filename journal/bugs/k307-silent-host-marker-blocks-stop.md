# K307: a silent partition with `hosts/` blocked a stop

An independent test of an attempted fix of [K177](k177-host-on-outdated-copy.md) found it. While the main bucket did not answer for `hosts/`, the log stores grew
to 100 MiB each with `--log-size-target=8M`, and the host had not exited 60 s after SIGTERM. No release had it.

**Cause.** Truncation and the clean-up at a stop waited for a GET of the host's marker, without a timeout.

**Fix.** That attempt was reverted.

**Test.** `leads/silent_host_marker_blocks_stop.py` covers the stop.

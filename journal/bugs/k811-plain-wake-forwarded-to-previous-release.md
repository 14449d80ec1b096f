# K811: a plain wake that is forwarded to 0.5.0 ends a restarting daemon's guest

Open. An independent test of the fix of K771 found it. After its holder's crash and takeover, a disk got `wake --on HOST` for a host of 0.5.0. The wake succeeded, and the restarted
holder dropped the completed writes in its journal.

**Cause.** Only the host that executes a wake applies the policy, and 0.5.0 reads a request without `discard_unflushed` as consent.

**Test.** `tests/reproductions/k811_plain_wake_forwarded_to_previous_release.py`.

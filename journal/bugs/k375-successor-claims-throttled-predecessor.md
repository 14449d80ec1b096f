# K375: a successor takes its throttled predecessor over after 10 s

**Open. Found by** an independent test of the fix of [K328](k328-early-takeover-during-upgrade.md). The store throttled the writes of heads and of a host's descriptor for 20 s of its upgrade. The successor
claimed the predecessor's log after 10 s instead of 60 s, in 13 of 13 runs, and in some the claim arrived before the next heartbeat. No block was lost. It did so before that fix too.

**Cause.** Both processes have the same URL, and `host/src/peers.rs` refuses to send a request to its own. The successor's watcher therefore treats the predecessor as a host that has never answered.

**Why it is open.** A lead is to answer these probes within the process while the transfer runs. That makes the predecessor a host that has answered, which is taken over after 2 s once the answers end,
and delays the takeover of a paused predecessor on a single host to 60 s. It was not attempted.

**Test.** `leads/successor_seals_throttled_predecessor.py` is an expected failure.

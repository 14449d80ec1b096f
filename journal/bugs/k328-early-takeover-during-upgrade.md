# K328: a host was taken over after 2 s during an upgrade

**Found by** an independent check of recorded histories. While `wakedisk upgrade` ran, the store failed the host's heartbeats. Its peers
took it over after 2 s instead of 10 s, or of 60 s under throttling. With all its requests failing for 5 s, a wake without `--force` took the
disk, which ended the guest and lost its unflushed write.

**Cause.** The successor serves the API while the disks move, and refuses requests for its predecessor's log. A watcher counted that
refusal as no answer.

**Fix.** While the transfer runs and the predecessor is alive, the refusal says so. A watcher counts it as an answer that verifies no binding,
and asks the successor whether it reaches the store. A predecessor that has died, or has no disks left, is still taken over after 2 s. One that is paused
while its successor runs is taken over after 60 s.

| Rejected | Reason |
|---|---|
| Count every upgrade refusal as an answer | The successor sends it for ever, so a predecessor that dies after the transfer would count as alive |
| Let the successor accept the probe, which would help peers of 0.3.0 | Without its store it cannot verify the sender, and an accepted probe makes a host on a copy of the bucket a witness |

**Limits.** A peer of 0.3.0 still takes the host over after 2 s, as `history/old_peer_takes_over_throttled_upgrade.py` shows. So does any peer if the upgrade turns TLS on or off, or while a predecessor of
0.3.0 finishes its API requests, since no process answers probes then. Those two cases follow from the code, and were not measured.

**Tests.** `failure_detection.rs` and `history/throttled_upgrade_is_taken_over.py`.

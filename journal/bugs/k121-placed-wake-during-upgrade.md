# K121: a placed wake failed while its target was upgraded

**Found by** an independent test of the fixes of K61 and K109: 7 to 15 wakes failed with `held_elsewhere` in 15 upgrades.

**Cause.** The old process answers the probe, and the wake reaches its successor with the old log's binding. A request that was
forwarded to a holder was repeated after that refusal, but no other.

| Request | Effect of the refusal | Fix |
|---|---|---|
| `wake --on`, and `cordon`, `uncordon` and `drain` of a named host | `held_elsewhere` | The handler runs again, and so finds the host again |
| The probe of a listed host | It counted as unreachable | Its logs are listed and probed again, for up to 3 s |
| The probe of an awake disk's holder by `wake --on auto` | `held_elsewhere` instead of the attachment | The refusal counts as an answer |

The sender recognizes the refusal by the end of its message. Repeating every `held_elsewhere` was rejected: the wake of a disk that
a third host holds would run until its timeout.

**Tests.** `api/placed_wake_fails_during_upgrade.py`, and in `handover/requests.rs`: `placed_wake_continues_in_the_successor`,
`cordon_and_drain_of_a_named_host_continue_in_the_successor` and
`automatic_placement_returns_the_attachment_of_a_disk_that_is_being_moved`.

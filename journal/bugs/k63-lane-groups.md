# K63: three faults in the changes of lane groups

An independent test of the log stores found all three.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A graceful stop waited for ever for two lost zones | It gave the heartbeat that drops the group one second, and then sealed a log that still named the group | Once the log has no records, it waits for that heartbeat, which needs only the main bucket | `graceful_stop_does_not_wait_for_lost_zones_after_a_slow_heartbeat` |
| A zone that failed only PUTs stayed necessary for 30 s | Checkpoints were hurried only while a marker was unreadable, but a takeover must also write seals | Every failure of a member hurries them | `zone_that_stays_down_leaves_the_quorum` |
| After an exchange of two addresses while the third zone was down, no zone was used again | Each of the two had the other's marker for the next group, whose number rose only with a proposal | A conflicting marker skips the number, and that number's markers are deleted | `host_uses_the_zones_again_after_two_exchanged_addresses_while_the_third_was_down` |

**Cost.** A store that accepts markers and fails commits has every disk checkpointed once for each return. Its quarantine
doubles up to five minutes, which bounds that.

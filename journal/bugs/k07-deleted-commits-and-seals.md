# K7: deleted commit objects and seals

**Found by** an independent test of the documented caveats. With all commit objects of a crashed host deleted, `fsck` was clean and
the disk woke without 10 of 10 flushes. With a recovered log's seals deleted, its paused holder acknowledged a flush that was lost.

**Cause.** The main bucket lacked three rules that log stores had. Nothing recorded how long its lanes were, a successful PUT alone
proved ownership, and nobody looked at a seal again.

**Fix.** The `takeover` model got the loss of seals and commits, and a counterexample for each new rule.

| Rule | Change |
|---|---|
| `CheckMainEnds` | Heartbeats and commit objects list each lane's end. A takeover fails with `damaged` below it, and `fsck` checks the heartbeat's. Abandoning a log seals at the end, so a restored object still repairs it |
| `ValidateMainWrite` | A commit counts if both leases are valid afterwards, or else if the descriptor is then `Active` |
| `CheckMainSealsAfterLease` | The recoverer reads its seals after the lease, and starts again if one is gone |

Validating by the heartbeat lease alone was the first idea. A wake can return before that lease ends. Without the third rule,
a seal that is deleted during the lease lets commits renew that lease.

**Cost.** A takeover of another host reads one seal per lane after the lease. A commit needs a GET when heartbeats are late, and
always with `--no-lease`. Release 0.3.0 skips the new fields, so the format version stays; its recoverers drop them.

At first a commit without a lease waited only for a shared read of the descriptor, so for up to two round trips. On a store that
took 1 s per request, `healthy_store_gets_no_duplicates_and_a_slow_one_few` then missed its flush rate with 5 of 8 load seeds.
A read for each commit did not help. The wait now also ends with the heartbeat in flight, and all 8 pass.

One seed in twelve still failed, since all lanes were used in one burst each second and the lease ended between two bursts. A
commit that is unanswered after 250 ms, while the lease is short, now reads the descriptor beside its PUT. That read renews the
commit lease, and all of 16 seeds pass. The model, whose heartbeats now stand for such reads, at once had a counterexample:
its recoverer measured the lease from before its swap. The engine's, also in 0.3.0, measures from after it, and the model now does.

**Remainder.** If the newest commit objects vanish, and no heartbeat or surviving commit followed them, the bucket is byte for
byte that of a host that crashed before sending them. Any further witness is itself a newest object that can vanish.

**Tests.** The four tests of seals and commits in `rules::ownership`.

**Second attempt.** An independent review deleted a main-bucket commit that only a zonal commit had followed, and the wake succeeded
without its flush. Zonal commits now append the main bucket's ends to their group's, where release 0.3.0 ignores them. A copy of the
main bucket that lacks such a commit now fails with `damaged` too, since nothing tells it from the loss. The test is
`refuses_a_log_without_a_main_commit_that_a_zonal_one_published`.

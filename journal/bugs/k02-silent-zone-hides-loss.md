# K2: a silent zone hid the flushes that another had lost

An independent test deleted the newest commit object of one log store, and made a second one unreachable for 12 s. The
takeover read the first and the third, and the wake succeeded without an acknowledged flush. The documents had described
this as a limit, and the simulator and the campaign were shaped to avoid it.

**Cause.** A flush was acknowledged with two copies, in A and B. A recoverer that reads A and C cannot tell these apart:

1. The flush was acknowledged, A lost it, and B is silent for a while.
2. There was no flush, and B was destroyed with the host. That takeover is promised to succeed.

So a third bucket must learn of every flush before its acknowledgement.

| Option | Result |
|---|---|
| Wait for the silent store | Ends the automatic takeover after the loss of a host and one zone |
| A receipt in C, beside the two copies | The receipt can be stored while A's PUT is not. With B destroyed, that again looks like history 1, and the takeover would have to wait |
| A receipt in C, after the two copies | Two round trips, and the takeover can only detect the loss, and must wait for B |
| **A third copy in C, beside the others** | One round trip, and the takeover recovers the flush without B |
| Groups of two stores while the third is down | The two histories return, without C. Only the main bucket can then be the third bucket, and a record there needs no zone |

**Fix.** Rule `WriteEveryStore`, in the new `mirror` model: a batch counts once all three stores have it. A group always
has three members, and while one store fails, flushes go to the main bucket. A takeover still needs two complete stores.
[K3](k03-misrouted-copies.md) decided the layout.

**Cost.**

- Half as many PUTs and bytes again for each batch. The default budget is unchanged, so it gives 133 batches and 34 MB a
  second instead of 200 and 50. A flush waits for the slowest of three stores, not for the slower of the two fastest.
- While one zone is down, flushes have the main bucket's latency. Before, they stayed in the two other zones.
  [K104](k104-slow-zone.md) covers a slow zone.
- On `dev-store` and a busy machine, the median of serial flushes was 9.8 to 10.8 ms, against 9.3 to 9.5 ms for 0.3.0.
  With one zone down it was 45 to 58 ms, against 9.7 to 10.2 ms (three alternating runs).
- Each failure of a zone has every disk checkpointed once.

**What remains.** If A and C both lose the same flush of the host's last second, keep their markers, and B is silent, the
recoverer again sees history 2. No protocol with three zones and an automatic takeover can tell that. Logs of 0.2.0 and
0.3.0 have two copies until their host is upgraded.

**Tests.** `flush_survives_a_zone_that_lost_it_beside_a_silent_zone` and
`flush_survives_the_same_faults_long_after_the_third_zone_failed`. The simulator's gradual loss now deletes any object, and
the campaign's `gradual` and `rollback` make any zone silent. The tests of takeovers with two copies now rewrite a crashed
host's log into the layout of 0.3.0.

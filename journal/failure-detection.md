# Who may end a live host's attachments

## Watchers

**Problem.** A watcher took over a host without heartbeats after 2 s if it answered no probe, 10 s if it answered, and 60 s if it could also read
from the store. Each tier was added for a store fault that had sealed a healthy host, and each left a narrower one: throttling during an upgrade
([K328](bugs/k328-early-takeover-during-upgrade.md), [K375](bugs/k375-successor-claims-throttled-predecessor.md)), a claim that wins the race after an outage
([K65](bugs/k65-failure-detection.md)), and an outage that answers 409 ([K374](bugs/k374-conflict-counts-as-writable.md)). After such a seal, a plain wake could end a running guest.

| Option | Result |
|---|---|
| An error kind for 409, and a probe inside the successor | Two more cases. A watcher still has to guess whether a store will accept another host's writes |
| Longer timeouts | The same races, later |
| **Never seal a host that answers** | No store fault is an input any more. Removes the write probe, the store probe and the 60 s tier |

Sealing a live host moved no guest by itself: a control plane still had to wake each disk elsewhere. It now forces that wake.

The rule needed three things that the design had not foreseen:

- A host verifies each new sender with a GET, so one without its store never answered a watcher that had started during the outage. Probes now allow an
  unverified answer. That was possible only once they [made no witnesses](log-retention.md).
- Such an answer takes 1.5 s, which is almost the 2 s of silence. An answer therefore counts only for the watcher's log that got it.
- A host answers for all its logs, also one that it has left while the descriptor is `Active`. It watches those itself.

## Forced wakes

**Problem.** A forced wake asked the holder only while its log was `Active`. After any seal, such as that of another disk's forced wake, it dropped the
completed writes of a holder that was re-attaching, even with a content version.

| Option | Result |
|---|---|
| Send the sleep request in every state | A provisional release leaves the same head as a takeover, so the wake cannot tell from the head whether its request was served. The 0.4 s store probe also waits for the holder's new log |
| Probe as a plain wake does, after the takeover | Adds 1 s to each forced wake after the loss of a machine |
| **Wait for the re-attachment, then ask as usual** | One path ends attachments. The probe has the forced wake's 0.3 s, precedes the wait for the lease, and is skipped for an attachment that is evicted or whose holder this wake has found silent |

A forced wake that arrives after the takeover of a silent machine waits 0.3 s longer. That is the probe's timeout, not a measurement.

A 401 proves neither that the holder is alive nor that it is dead, since another cluster may have its address. Its heartbeats decide. The first
version waited a fifth of the failure timeout for one, which made a wake time out where that was an hour; it is now three heartbeat intervals.

## Correlated loss

**Problem.** After one suspicion a host watched every log, with two GETs per log and second, on the 64 permits that its own heartbeat also needed. With a
third of 200 hosts stopped, 58 of 198 disks were readable after 59 s. Watching 12 logs after a suspicion bounded that, but left a tail of 17 s: a host whose three
usual watchers were lost too had never answered its new ones, and so got the long timeout.

| Option | Result |
|---|---|
| Watch 12 logs all the time | No tail, but 24 GET/s on every idle host, or $25 a month |
| **Probe 12 all the time, and read a descriptor only when its host does not answer** | A host that answers is never taken over, so its descriptor decides nothing. An idle host went from 6 GET/s to one read of each descriptor a minute |
| List the logs every 4 s | $3.24 a month, which alone exceeds the $2 for all idle scans |
| **Watch in both directions, and list once a minute** | Watching is then mutual, so a new host's first probes tell exactly its watchers to list the logs. No announcement is needed |
| Read each host's zone from its descriptor | A GET for every host, by every host |
| **Put a hash of the zone in the log's id** | The listing shows it, no object changes, and a host without a zone counts as a zone of its own |

With 12 neighbors, zones matter little when a third is lost: all 12 are lost with a probability of 2 in a million. They matter for a zone that has most of the hosts.

**A wrong guess.** Twelve watchers seemed harmless, since only one claim wins. But each claimant lists the 32 lanes beside its swap, and the losers cancel those
requests, which closes their connections. At 300 hosts, on a machine that was also compiling, that exhausted the local ports, and no wake finished in a minute. A watcher now
waits one check for each nearer one. In `bench zone-loss`, a survivor's LISTs in the 10 s after the loss fell from 5.9 a second (30 hosts) to 3.3 (60 hosts); 0.4.0 sent 3.9 at 30.

| `bench zone-loss`, one run each | First read, p50 / last, s | A survivor's GETs and LISTs a second afterwards | Its flush p99 before; after, ms | Live hosts taken over |
|---|---|---|---|---|
| 60 hosts, busy machine | 5.3 / 6.0 | 37, 3.3 | 139; 149 | 0 |
| 120 hosts, idle machine, a later build with hedged listings and claims | 6.1 / 6.6 | 55, 8.8 | 145; 377 | 0 |
| 300 hosts, the same | **Did not finish in 110 s**, at a load average of 1,100 | | | |

So the target of 10 s at 300 hosts is missed, and the two rows are of different builds, so they do not show that a survivor's rate is constant. At 120 hosts the one `dev-store` already ran
out of its 20,000 descriptors: a takeover opens hundreds of connections at once, and each hedge that loses closes one. That is the likely cause at 300, but was not
confirmed. The next step is to count a takeover's connections, or to shard the store.

With one later build, 30, 60 and 120 hosts had their last first read after 6.1, 6.1 and 6.2 s. A survivor sent 48.8, 47.7 and 46.8 GETs and 7.5, 7.5 and 7.4 LISTs a second, so its rate is constant, and no live host was taken over.
300 hosts met the target [on separate machines](time-budget.md#the-smaller-questions), and were not tried on one again.

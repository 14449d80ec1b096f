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

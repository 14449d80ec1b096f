# Hosts were listed and chosen in wrong states

Found by independent tests of upgrades, of the API and of request histories.

| Symptom | Cause | Fix |
|---|---|---|
| A host that stopped gracefully was `dead`, with suspended disks | An earlier takeover was hidden only while the name had an active log | A graceful stop marks the host's earlier logs as superseded |
| A guest waited for throttled requests on a `healthy` host, without a stall reason | Throttling was never persistent, and any success cleared the last error | An operation that still fails 8 s after its first error is persistent |
| `wake --on auto` took a stalled host although one was healthy | It accepted a stalled host from the first sample of four | Stalled hosts come after all samples of a fresh listing |

Comparing the times of the stop and the takeover would not do: a host can crash, restart and stop before its first log is
taken over. The stop therefore also marks the active logs with its name and URL, unless it has handed its disks over, since
one of those logs is then its successor's. Hosts of release 0.3.0 ignore the marks.

A graceful stop reads every host's descriptor while it retires its log, and gives up on that after 5 s. `hosts` costs one
GET more for each recent takeover. Placement waits up to 3 s for each sample without a healthy host. A host with a
request that is throttled for 8 s is now `stalled`, so its `gc` and `fsck` give up if that lasts for `--api-timeout`.

## Tests

`host_states::*` in `tools/sim/tests/daemon`.

# When a recovered log's records leave the log stores

**Problem.** A raw copy of the main bucket shares the log stores, so a host on it must not delete records that the original needs
([K6](bugs/k06-gc-in-a-copy.md)). Only a witness of the dead host could allow the deletion, and records stayed for ever if every witness had
restarted or been sealed. [K66](bugs/k66-trimmed-inherited-data.md) shows that no rule separates the two histories.

| Option | Result |
|---|---|
| Witnesses, and a timeout for the rest | Both mechanisms, and probes that must prove a shared store, which a host [without its store](failure-detection.md) cannot answer |
| Delete at once, since raw copies are unsupported | A recovery drill on a copy destroys the original's last flushes |
| **Any host deletes them after 7 days** | No leak. A copy is harmful only if it runs for a week in which nobody recovers the original |

The cost is a week of storage for each sealed log, including the records of disks that are purged meanwhile.

No wall clock may decide, and a `Recovered` descriptor is never rewritten, so the time needs an object of its own. A swapped counter would be a
new format with a GET for each log. Immutable markers with the elapsed time in their keys need one LIST for all logs, and no format: a host that has seen the highest
marker for some time stores one that is higher by that time. Two hosts that measure the same interval store similar values instead of adding them. With 56 steps, a
host lists the markers every 3 hours, and a restart loses at most that.

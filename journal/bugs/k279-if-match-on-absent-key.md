# K279: MinIO accepts `If-Match` for an absent key

Found during the fix of K275. MinIO RELEASE.2025-01-20 answers 200 and creates the object, where S3 answers 404. MinIO's commit
558fc1c09 of 6 September 2025 corrects that; no release with it was tested. The start-up check swaps only a key that exists.

It matters only if a key that is swapped has been deleted:

| Swapped key | Deleted by | Effect of a late swap |
|---|---|---|
| Pin | GC, or a failed fork | The completed pin exists again. A pin only retains data, so this can at most leak |
| Head, cordon state | Only another tool | The version after the one that the sender knew exists again, even if later ones had replaced it |
| Descriptor | Only another tool, or a restore (K275) | If a takeover had sealed the log, the log is active again, and its host's lease is renewed |
| Group marker in a log store | The clean-up of its log, or the loss of the bucket's objects | A swap that is delayed beyond the loss restores the marker, contrary to `WriteMarkerOnce`. Only the ends of the lanes then show the loss |

So without a deletion by another tool or a log store's loss, no promise breaks. The table is from reading the code, except for the
descriptor: in `leads/minio_heartbeat_recreates_deleted_descriptor.py`, the former holder serves a stale read of a disk that another
host has changed. Its flush fails at the lane's seal, and no flushed write is lost.

**Open.** The response to a swap that replaced the expected version is the same as to one that created the key, and so is the bucket
afterwards. A GET before each swap would shorten the window to that between the two requests, at the cost of a round trip for each
heartbeat and wake; it was not tried. Refusing the store at start would stop existing clusters, for a fault that needs a deletion first.

**A failed attempt: another condition.** On the real MinIO, a PUT to an absent key got 200 with each of `If-Match: *`, and `If-Match` together with
`If-None-Match`, `If-Modified-Since` or `If-Unmodified-Since`. Its source explains that: `putObject` evaluates no condition unless it finds the object. So no header can fix it.

A check of the log's marker in `hosts/` after a late heartbeat was considered, and not built. It would cover only a descriptor that is deleted after the log's
clean-up, and every lease would depend on a GET after an outage.

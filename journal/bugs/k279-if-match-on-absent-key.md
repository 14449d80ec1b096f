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

**The difficulty.** The response to a swap that replaced the expected version is the same as to one that created the key, and so is the bucket
afterwards. A GET before each swap would shorten the window to that between the two requests, at the cost of a round trip for each
heartbeat and wake; it was not tried. Refusing the store at start would stop existing clusters, for a fault that needs a deletion first.

**A failed attempt: another condition.** On the real MinIO, a PUT to an absent key got 200 with each of `If-Match: *`, and `If-Match` together with
`If-None-Match`, `If-Modified-Since` or `If-Unmodified-Since`. Its source explains that: `putObject` evaluates no condition unless it finds the object. So no header can fix it.

**Fix.** A takeover seals every lane before it releases a disk, and seals are never deleted. On a store that the start-up check has seen accept such a swap, a host whose lease has ended reads the next two slots of its first lane
before a heartbeat, and beside a read of its descriptor. A seal there ends the log. A heartbeat that was already in flight still creates the descriptor, but its lease counts from before the takeover. The log's marker in `hosts/` was rejected, since it
shows only a finished clean-up.

**Cost.** None on other stores. On this one, two GETs and a round trip before a heartbeat that follows a lapse of the lease. With `--no-lease` or an idle host with log servers, that can be each one.

**Test.** `heartbeat_that_creates_a_deleted_descriptor_again_renews_no_lease`, seen to fail without the fix.

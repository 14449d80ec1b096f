# K274: MinIO omits a key from a listing while it is overwritten

An independent test of the operator's tools found it on MinIO with four drives. While labels were changed, about 0.2% of the
listings lacked a live disk, and `status` of a reused name once failed with `not_found`.

**Cause.** Most listings of heads trusted one LIST. The confirmed listing sent its two at once, so one overwrite affected both.

**Fix.** The two listings run one after the other. They are merged instead of repeated until they agree, which they rarely would
while other keys are being created. A name's incarnations are consecutive, so a GET of the next one finds the newest whatever
the listings omit. It is needed only after a head that is not live, so a wake sends no further request.

| Listing | An omitted key | Protection |
|---|---|---|
| Incarnations of a name | Would select an older disk | GETs decide |
| All heads: `list`, `drain`, `gc`, `fsck`, an abandonment, a search for an ancestor, `--damaged` | Would skip a disk | Directories and incarnation markers imply the heads, and GETs decide |
| Pins of a disk, and the first pack of a tombstone | Would justify a DELETE | Two successive listings. Only a resent PUT or an export's renewal overwrites these keys |
| Markers of final tombstones and undeletes | Would release a pin, or leave an undelete undecided | The same |
| Slots of a lane | Would end the lane early | They are never overwritten. A seal is a conditional PUT, and slots below it are read by number |
| Packs, snapshot pages, slots and tables to delete; export pins to sweep | Leaks until the next sweep | A head or descriptor justifies each DELETE, not the listing |
| Packs in `fsck` | Would be reported as missing | A GET confirms it |
| Markers of logs and takeovers | One round of the watcher, or one result of `hosts`, lacks a host | Only a resent PUT overwrites them, and they justify no DELETE |

**Two listings were not enough for heads.** On an overloaded machine, 3 of 554 results of `list` still lacked a disk whose head was
being swapped continuously. The first guess was that one overwrite outlasts both listings. MinIO's source (`metaCacheEntries.resolve`)
suggests otherwise: a listing reads each drive at another time, and drops a key if no version is on half of them. That takes three or more
versions during one listing, which a pin or a marker does not have. A directory has no versions, and is always listed.

So each page of heads is compared with a listing of the names with the delimiter `/`. A name implies incarnation 0, also in a bucket of an
older release. A later incarnation gets the marker `-exists-<incarnation>` before its first swap. Both alternatives cost more: a GET after
each name's last tombstone grows with all disks ever purged, and a marker for every head doubles the listing and adds a PUT to each first wake.

**Limit.** Release 0.3.0 writes no marker, so a reused name is unprotected until a newer host swaps its head.

**Tests.** `omitted_heads.rs`, `newest_incarnation_is_found_although_every_listing_omits_it`, `leads/listings_omit_swapped_heads.py`, and
`leads/minio_listing_omits_live_disk.py`, which is statistical.

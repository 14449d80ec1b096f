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
| All heads: `list`, `drain`, `gc`, `fsck`, an abandonment, a search for an ancestor, `--damaged` | Would skip a disk | Two successive listings; four for a search and `--damaged` |
| Pins of a disk, and the first pack of a tombstone | Would justify a DELETE | Two successive listings. Only a resent PUT or an export's renewal overwrites these keys |
| Markers of final tombstones and undeletes | Would release a pin, or leave an undelete undecided | The same |
| Slots of a lane | Would end the lane early | They are never overwritten. A seal is a conditional PUT, and slots below it are read by number |
| Packs, snapshot pages, slots and tables to delete; export pins to sweep | Leaks until the next sweep | A head or descriptor justifies each DELETE, not the listing |
| Packs in `fsck` | Would be reported as missing | A GET confirms it |
| Markers of logs and takeovers | One round of the watcher, or one result of `hosts`, lacks a host | Only a resent PUT overwrites them, and they justify no DELETE |

**Still open for listings of all heads.** The second listing was expected to make an omission rare. It did not: on an overloaded
machine, 3 of 554 results of `list` still lacked the disk, whose head was being swapped continuously. Presumably one overwrite outlasts
both listings there. So the rows that rely on two listings are not proven safe on this store. No start-up check can force that race. An exact listing needs an immutable key for each head, or a listing of names with a delimiter;
neither was attempted.

**Tests.** `newest_incarnation_is_found_although_every_listing_omits_it` and `leads/minio_listing_omits_live_disk.py`, which is
statistical and still fails.

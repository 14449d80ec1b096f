# K326: MinIO ends a listing of heads early

An independent test of the fix of [K274](k274-listing-omits-overwritten-key.md) found it on MinIO with one drive, without any fault. With the disks `vm-000` to `vm-998`, `vm`,
and 200 later ones, `list` and `fsck` omitted the last 10, whose names had been reused, and `fsck` exited with 0. The same listing serves `gc`, the search for a host's
disks and the search for an ancestor. So `delete --purge --damaged` accepted the parent of an omitted fork, which stayed readable.

**Cause.** In each directory below the prefix, MinIO's walk (`WalkDir`) skips to the component of `start-after` without its `/`. For `heads/vm/00000000` that is `vm`, which
sorts before `vm-*` and `vm.*`, although their keys sort before `vm/`. MinIO counts those keys against a limit slightly above `max-keys`, drops them, and takes the end of
the walk for the end of the listing: a short or empty page has `IsTruncated=false`. Both confirming LISTs agree.

**Fix.** In `S3Backend::list`, so that it covers every caller. If a page claims to be the last and `start-after` is in a subdirectory of the prefix, the client also lists
the rest of that subdirectory with its own prefix, and then the prefix from the subdirectory's successor, `heads/vm0`. It merges the results. Neither request has a `/` in
`start-after` beyond its prefix, so MinIO drops no directory. A truncated page needs no check, since it is full.

| Listing | `start-after` in a subdirectory | Exposed before the fix |
|---|---|---|
| All heads: `list`, `usage`, `drain`, `gc`, `fsck`, an abandonment, a search for an ancestor, `--damaged` | From the second page, or with `after` | Yes |
| `packs/`, `pins/`, `logs/`, one disk's pins, one log's slots, undelete markers | From the second page, and in the search for lost heads | Only undelete markers have names as directories. Ids have a fixed width, so none extends another |
| One name's heads, one disk's packs, one lane, `hosts/`, `takeovers/` | Never | No |
| Names with the delimiter `/` | Yes | No: the limit counts only objects |

**Rejected.** The listing with a delimiter shows that names are missing, but not that the last name's keys are. A continuation token makes MinIO serve later pages
from a cached walk, which can be stale, and the API's `after` has no token.

**Cost.** Two more LISTs on the last page of such a listing, or three if the key is two directories deep. A flush, a wake and the sealing of a lane send none.

**Tests.** `check_listing_after_extended_directory_name` in `s3_contract.rs`, on the real MinIO, and `leads/minio_listing_ends_early.py`.

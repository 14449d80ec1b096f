# K326: MinIO ends a listing of heads early

An independent test of the fix of [K274](k274-listing-omits-overwritten-key.md) found it on MinIO with one drive, without any fault. With the disks `vm-000` to `vm-998`, `vm`,
and 200 later ones, `list` and `fsck` omitted the last 10, whose names had been reused, and `fsck` exited with 0. The same listing serves `gc`, the search for a host's
disks and the search for an ancestor. So `delete --purge --damaged` accepted the parent of an omitted fork, which stayed readable.

**Cause.** In each directory below the prefix, MinIO's walk (`WalkDir`) skips to the component of `start-after` without its `/`. For `heads/vm/00000000` that is `vm`, which
sorts before `vm-*` and `vm.*`, although their keys sort before `vm/`. MinIO counts those keys against a limit slightly above `max-keys`, drops them, and takes the end of
the walk for the end of the listing: a short or empty page has `IsTruncated=false`. Both confirming LISTs agree.

**First fix, incomplete.** It listed the rest of the subdirectory and what follows it again, but only if a page claimed to be the last: "a truncated page is full".
An independent test refuted that on eight drives in two erasure sets. With about 1,050 to 1,130 keys of `vm-*`, a full, truncated page had gaps, presumably because each set stops
at its own limit. `list` and `fsck` saw 2,476 of 2,500 disks. That fix also caused [K336](k336-failed-list-repeats-page.md).

**Fix.** `S3Backend::list` sends no `start-after` in a subdirectory of the prefix. For `heads/vm/00000000` it sends `heads/vm.~`, which sorts after `vm-*` and `vm.*` and
before `vm/`, and discards the keys up to the requested one. If those fill the page, it lists `heads/vm/` with its own prefix, and then from `heads/vm0`.
`logs/`, `packs/` and `pins/` are exempt: they are not exposed, and their directories are large.

| Listing | `start-after` in a subdirectory | Exposed before the fix |
|---|---|---|
| All heads: `list`, `usage`, `drain`, `gc`, `fsck`, an abandonment, a search for an ancestor, `--damaged` | From the second page, or with `after` | Yes |
| `packs/`, `pins/`, `logs/`, one disk's pins, one log's slots, undelete markers | From the second page, and in the search for lost heads | Only undelete markers have names as directories. Ids have a fixed width, so none extends another |
| One name's heads, one disk's packs, one lane, `hosts/`, `takeovers/` | Never | No |
| Names with the delimiter `/` | Yes | No: the limit counts only objects |

**Rejected.** The listing with a delimiter shows that names are missing, but not that the last name's keys are. A continuation token makes MinIO serve later pages
from a cached walk, which can be stale, and the API's `after` has no token.

**Cost.** A page of heads repeats the keys of one name. Within a name that has 1,000 keys or more, a page takes two to four LISTs.

**Tests.** `check_listing_after_extended_directory_name` in `s3_contract.rs`, on the real MinIO, `listing_of_names_sends_no_start_after_in_a_subdirectory` in
`faulty_stores.rs`, `leads/minio_listing_ends_early.py` and `leads/minio_with_erasure_sets_*.py`.

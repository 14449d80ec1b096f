# K326: MinIO ends a listing of heads early

Open. An independent test of the fix of [K274](k274-listing-omits-overwritten-key.md) found it on MinIO with one drive, without any fault. With the disks `vm-000` to `vm-998`, `vm`,
and 200 later ones, `list` and `fsck` omitted the last 10, whose names had been reused, and `fsck` exited with 0. Before that fix, `list` omitted 132.

**Cause**, inferred from MinIO's responses. If `start-after` is inside `heads/vm/`, MinIO walks `heads/vm-*/` and `heads/vm.*/` again, counts those keys against an internal limit of
about 1,066, and drops them. It returns a short page with `IsTruncated=false`: 67 of 210 keys. The listings of heads trust that flag, and both confirming
LISTs agree. The listing with a delimiter still implies incarnation 0, but the markers of later incarnations are in the omitted part.
The same listing serves `gc`, the search for a host's disks and the search for an ancestor. So `delete --purge --damaged` accepted the parent of an omitted fork, which
stayed readable. The `drain` of a live host was not affected.

**Lead.** The listing with a delimiter was complete. If it has names beyond the last key of a page, that page is not the last one.
The continuation token gave a complete result too, and so did a listing with the prefix `heads/vm/` followed by one with `start-after=heads/vm0`.

**Test.** `leads/minio_listing_ends_early.py`.

# K273: a corrupted listing of the heads hid a disk

An independent test with a proxy that flips bits found it. `list` and `list-deleted` succeeded without a disk, and `fsck` reported
a head as missing that had never existed.

**Cause.** `HeadStore::list_page` trusted one LIST, and dropped a key that did not parse.

**Fix.** It merges two listings, and a GET decides each key that only one has. A size on which they differ marks no final
tombstone. Every listing of all heads uses it, which doubles their LISTs; a page of `list` still sends at most four.

**Tests.** `corrupted_listing_of_heads_hides_no_disk_from_list_or_fsck` and `leads/corrupted_head_listing_omits_disk.py`.

# K641: five promises of 0.4.0 vanished from the manual

**Found by** an independent comparison of the manuals. The manual had been shortened; the behaviour had not changed. All five are stated again, and none of their tests needed a fix.

| Promise | Test |
|---|---|
| A snapshot's and a fork's time does not depend on the disk's size | `requests_of_a_snapshot_and_a_fork_do_not_depend_on_the_size_of_the_disk`: equal counts for one block in 1 MiB and 20,000 in 4 TiB, while every read of a pack is held |
| `export` works at the limit of snapshots | `keeps_the_head_small_and_exports_at_the_snapshot_limit`, which existed. It reaches the limit of 10,000, not that of 20,000 with deleted ones |
| A filtered page ends after about 300 ms | `bounds_the_requests_of_a_page_whose_filter_matches_no_disk`: at most 2,000 heads, and 1,000 once their reads take 300 ms |
| A damaged page of snapshots does not prevent a purge | `purges_a_disk_with_a_damaged_page_or_directory`, which also checks that no data remains |
| A full `socket-dir` does not prevent a restart | `full_socket_filesystem_refuses_wakes_but_allows_restarts`, which existed, and needs root |

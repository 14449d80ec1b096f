# K556: a crash gave a file's guest EIO

**Found by** independent tests of files and of crashes: on reads of holes, and on writes after an upgrade had forked the daemon.

**Cause.** `fuse_copy_fill` pins the daemon's pages, which fails in a process that is being killed if it needs a page fault. The kernel then ends the request with `EIO`, and
does not resend it. Replies had pages that were never touched, and a fork write-protected the request buffer.

**Fix.** One module owns both buffers. A reply is copied just before its call. The request buffer is excluded from forks, and all its pages are written again if that
was over 1 ms ago, which also undoes swapping and NUMA balancing. Page faults of a mappable file take the same path.

A page that the kernel migrates or unmaps within that millisecond can still fail one request, if the kill arrives during that same system call. Only `splice` avoids pinning
altogether, but a message of 1 MiB needs a pipe of 2 MiB, which an unprivileged daemon cannot have.

**Cost.** One copy of each reply, and at most 257 stores per millisecond and thread. In three alternating runs at a load average of 80, the daemon's CPU time for a cached
read was 8.1 to 8.5 µs instead of 7.1 to 7.8 at 4 KiB, and 620 to 790 µs instead of 290 to 390 at 1 MiB. Those are upper bounds: they compare a development build with the release build of 0.5.0.

**Tests.** `large_reads_of_holes_continue_through_kills` and `request_buffer_takes_no_page_fault_after_a_fork_or_the_reclaim_of_its_pages`. The first fails on 0.5.0, and the second without the exclusion from forks.

# K627: idle connections held memory outside every bound (still open)

**Found by** an independent test at scale: after a burst of uncached reads, a host without awake disks kept 545 to 570 MiB.

**Cause.** Each of 1,100 idle connections kept a read buffer that had grown to about 400 KiB.

**Partial fix.** The buffer now has at most 64 KiB. The script measured 299 MiB in one run, and 193 once the connections had expired. It allows 175, so it still fails:
the remainder is not the connections', and was not divided further.

**Cost.** A large response takes more reads from its socket. The throughput of cold reads was not compared.

**Test.** `large_response_does_not_grow_the_read_buffer_that_an_idle_connection_keeps`. Without the change, it saw a read of 504 KiB.

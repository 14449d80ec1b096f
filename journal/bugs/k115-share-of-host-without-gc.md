# K115: a host without GC kept its share of the disks

**Found by** an independent test of GC. One of two hosts had `--gc-rate 0`, and 6 or 7 of 16 deleted disks outlived their
retention. Release 0.3.0 does the same.

**Cause.** `list_other_collectors` gave a share to every `Active` log, whether or not its host runs passes.

**Fix.** The descriptor has the field `is_gc_disabled`, and such a log gets no share. Its version is unchanged, so hosts of 0.3.0
read it and skip the field. They still leave that host a share, and do not set the field themselves.

**Tests.** `host_without_gc_has_no_share_of_the_passes`, and `lifecycle/host_without_gc_keeps_its_share.py`.

# K622: large writes exceeded the memory limit, and idle disks waited

**Found by** an independent test of limits. 48 guests wrote 32 MiB at a time on 200 Mbit/s. `dirty_bytes` reached 1,201 of 1,024 MiB, and a 4 KiB write of another disk took up to 5.9 s.

**Cause.** A write of any size was admitted while its disk was below the share, and was charged only afterwards.

**Fix.** Admission charges the write atomically. One that exceeds the share is large: those queue host-wide, and leave a sixteenth of the limit free.
In one run of the finder's script, `dirty_bytes` reached 960 MiB, the share stayed at 8 MiB, and the slowest light write took 0.02 s.

A fixed reserve alone would starve large writes, since over 128 disks at their share keep less than a sixteenth free. The first large write therefore also collects half of what uploads free.

| Variant | Outcome |
|---|---|
| Half of each rise since the write last looked | It starved in the test: the other disks refill unobserved, so the rises converge to zero |
| Half of each release | Rejected on paper. Overwrites release what they have just taken, so the free memory would fall to zero |
| The same without a bound on what large writes hold | Rejected on paper. The light disks' checkpoints would feed the bulk writers until the light disks wait |
| **Half of each fall from the peak of over half a share, while large writes hold under a quarter** | Chosen |

**Cost.** A light disk's large write now queues with the bulk writers': on a full host, an independent test measured 0.4, 1 and 8 s for 1, 4 and 32 MiB, against at most 0.6 s with 0.5.0, which exceeded the limit instead.
A compare-and-swap replaces an addition. The journal's space is now awaited before the memory, so a write that waits for it holds none.

**Tests.** `large_writes_stay_within_the_limit_and_leave_a_share_to_light_disks`, which was seen to fail without the fix, `large_write_is_not_starved_by_many_disks_at_their_share` and
`cancelled_large_write_returns_its_bytes_and_its_turn`.

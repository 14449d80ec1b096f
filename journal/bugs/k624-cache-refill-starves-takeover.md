# K624: guests that refilled their caches starved a takeover

**Found by** an independent test at scale. 300 guests read uncached blocks of one base image, on a store that allowed 176 reads a second for each host. None of
500 forced wakes of a dead host's disks had succeeded after 140 s.

**Cause.** Only `recovery` and `control` had request windows. 1,024 demand reads and 192 prefetches on each host had none, and kept the base's partition refusing
85% of its requests. Recovery's window fell to its minimum, its refused GETs backed off for up to 2 s, and each step of a takeover waits for its last request.

**Fix.** [Every class has a window](../admission.md), and those of reads and prefetch shrink at a fraction of 503s that recovery tolerates. Recovery's first retries are prompt.
The script's last disk then flushed after 21.7 s on a loaded machine, and after 14.4 once recovery sent fewer requests; without the readers, 0.5.0 took 13.6. Its variant on the standard store took 8.9, 12.7 and 18.5 s instead of 45, but on that
busy machine the store refused almost nothing, so those runs do not test the fix.

**Cost.** While a store refuses over 20% of the reads whatever this host does, its guests have only four in flight.

**Test.** `readers_of_a_hot_directory_delay_neither_a_takeover_nor_the_reads_of_other_partitions`. Without the fix, its five steps took 128 s instead of 1.6.

# K621: a takeover never ended on a slow link that buffers responses

**Found by** an independent test of limits, with 800 busy disks and a link of 100 Mbit/s.

**Cause.** The recoverer had about 240 MiB in 1,000 GETs in flight. They shared the link equally, so each needed 20 s, and the link hid their progress. The longest timeout is 16 s, so all
timed out together, and were repeated together.

**Fix.** The GETs of a class that have timed out have at most 16 MiB in flight, which the slowest link that the timeouts allow for carries within the longest one. New GETs
start only as others end, so few of them time out. The script's takeover ended within 60 s, after 1,076 timeouts among 5,072 GETs.

**Cost.** After an outage, the GETs that had timed out are repeated at about 150 MB/s on the standard store, by calculation. GETs that keep hanging delay the other retries of their class.

**Test.** `downloads_that_time_out_together_are_not_all_repeated_together` takes 59 simulated seconds, of which the link needs 42. Without the fix, it had not ended after 100.

# K64: seconds of corrupted responses gave EIO

**Found by** an independent test that corrupted every GET of an intact pack for 20 s.

**Cause.** `read_until_confirmed` gave up after 50 reads without a backoff, and its caller took the last response for stored damage.

**Fix.** Responses that differ prove a fault in transit, so it repeats with a backoff of up to 1 s until one is intact or four are equal.

**Cost.** Stored damage behind a corrupting network stalls a read until the network recovers.

**Test.** `stops_at_an_intact_or_a_repeated_result`.

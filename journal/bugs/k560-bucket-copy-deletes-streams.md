# K560: a copy of the bucket deleted a crashed host's streams

**Found by** an independent test of the manual's caveats. A host on a copy with the original's URL woke a crashed host's disk. The original then lost 234 of 234 flushes.

**Cause.** An equal URL counted as proof of the same bucket. So did any request of the log's host, which is K177 on log servers.

**Fix.** Only a [witness](../log-server-witnesses.md) deletes at once. That file also has what remains.

**Cost.** One GET for each new pair of logs. Without a witness, the streams stay for `--log-retention`.

**Tests.** `copy_of_the_bucket_frees_no_stream_of_the_original_within_the_retention`, `request_that_no_heartbeat_follows_makes_no_witness` and
`host_that_continues_on_an_outdated_copy_frees_no_stream_of_the_original` were seen to fail.
`copy_that_abandons_a_running_log_deletes_no_stream_that_its_host_uses` covers the retention's end. So does
`copy_deletes_no_lane_that_the_original_has_opened_since` for log stores. Both were seen to fail. The model has four rules for this.

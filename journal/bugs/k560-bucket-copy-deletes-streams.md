# K560: a copy of the bucket deleted a crashed host's streams

**Found by** an independent test of the manual's caveats. A host on a copy with the original's URL woke a crashed host's disk. The original then lost 234 of 234 flushes.

**Cause.** An equal URL counted as proof of the same bucket. So did any request of the log's host, which is K177 on log servers.

**Fix.** Only a [witness](../log-server-witnesses.md) deletes at once. That file also has what remains.

**Cost.** One GET for each new pair of logs. Without a witness, the streams stay for `--log-retention`.

**Tests.** `copy_of_the_bucket_frees_no_stream_of_the_original_within_the_retention`, `request_that_no_heartbeat_follows_makes_no_witness` and
`host_that_continues_on_an_outdated_copy_frees_no_stream_of_the_original` were seen to fail.
`copy_that_abandons_a_running_log_deletes_no_stream_that_its_host_uses` covers the retention's end. So does
`copy_deletes_no_lane_that_the_original_has_opened_since` for log stores. Both were seen to fail. The model has four rules for this.

**Why the rest has no fix.** Take a cluster whose hosts all fail, and which is started again. Take a copy of its bucket that is made at that moment, and started instead while the original stays down. Both have the same bucket, and the log servers and log
stores have the same content and get the same requests, since a stopped original leaves no trace. Any rule that frees the log in the first run therefore frees it in the second. If a host of the original runs, it recovers the log within seconds, so
evidence of a second cluster on the servers would appear only when it is not needed. What remains is never to free such a log without a command, which the operator of a copy can give too, and which fills the servers
of every cluster that has lost all its hosts. No change reaches a copy that runs 0.5.0.

# K84, K87, K88 and K95: failing deletes and slow listings

**Found by** independent tests with a mock in front of the store.

| Bug | Symptom and cause | Fix | Test |
|---|---|---|---|
| K84 | Awake disks share delete requests, and a rejected batch returned to the front of the queue. One disk's undeletable packs kept all other garbage | Each directory of a failed request gets requests of its own, every 10 s | `rejected_deletes_of_one_awake_disk_keep_no_garbage_of_another` |
| K87 | `gc` hung: a delete that failed without a rejection was repeated for ever, and deletes do not count as an outage | 16 failures in a row count as a rejection, unless the store throttles or other requests fail too | `skips_a_disk_whose_deletes_keep_failing_unless_the_store_is_down_or_throttles` |
| K88 | `fsck` hung: the empty pages of a listing shared one timeout, and each retry began at the first | Each page restarts the timeout | `each_page_of_a_listing_restarts_its_timeout` |
| K95 | `gc` failed: `NoSuchKey` in response to a bulk delete counted as a rejection | It answers another request, so it is retried | `absence_of_another_key_is_no_rejection_of_a_delete` |

These changes moved the random latencies of `retries_drain_after_the_write_limit_drops_during_gc`, which then failed with a p99 of 1.7 s.
It had failed before for 11 of 200 values of `WAKEDISK_LOAD_SEED`. A bulk delete of over 100 keys, admitted before the throttling began,
was retried whole. When the store accepted it 25 s later, it refused all writes for 2 s. Each 503 now halves a batch, down to 16 keys.
One of 100 values now fails, and for another reason: 1,547 slots remain, where the test allows 1,500.

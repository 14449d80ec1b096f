# Tests that fail without their fix

## Problem

Many fixes of 0.3.0 came with tests that had never run against the unfixed code. Such a test can pass for another reason.

## Method

Each fix was disabled by a condition on an environment variable. One build then holds all 79 mutants, and the tests near
each fix take seconds. A build for each mutant would have taken hours. The mutants were made on a206118 and its successors.

Seven fixes had no reliable test:

| Fix | Why no test failed |
|---|---|
| The periodic sweep of late commit objects | The recoverer's watcher repeated the clean-up, so the test passed with no sweep at all |
| Reading a record again | A takeover repeats a failed repack once, which hides up to three corrupt responses |
| A delete error without a key | The test's error had an empty key |
| A peer's first probe on a slow store | The hosts had verified each other before the test raised the latency |
| A wake's timeout names the zone | Only the engine's getter was tested |
| Commands during a hand-over | There was no test, and the first attempt sent its sleep before the head had moved, which is harmless |
| Refusing aliases | Its test also failed without a mutation on a loaded machine: the check waited for a probe that had timed out |

The engine's test fixture also lowered `inline_limit` below the size of a pack, so few tests deferred an upload as hosts do.
It now keeps the default. Scripted races and one test of dense packs set the limit themselves.

## Results

### A response counts as stored

| Mutation | A test that fails |
|---|---|
| A PUT needs no checksum, MD5 or read-back | `a_write_is_read_back_only_without_a_checksum_or_an_md5` |
| Any 2xx with an ETag completes a PUT | `proxy_responses_count_neither_before_nor_after_the_probe` |
| A redirect completes a PUT | `proxy_responses_count_neither_before_nor_after_the_probe` |
| No check of a GET's nonce | `a_response_that_does_not_match_its_request_is_refused` |
| No check of a GET's checksum | `a_response_that_does_not_match_its_request_is_refused` |
| No check of `Content-Range` | `a_response_that_does_not_match_its_request_is_refused` |
| A 404 need not name the key | `proxy_responses_count_neither_before_nor_after_the_probe` |
| No check of the request id | `a_response_that_does_not_match_its_request_is_refused` |
| No check of a listing's prefix | `a_response_that_does_not_match_its_request_is_refused` |
| A delete need not name its keys | `a_response_that_does_not_match_its_request_is_refused` |

### Identity and completeness of log stores

| Mutation | A test that fails |
|---|---|
| The holder ignores a marker's store index | `host_stops_using_an_address_that_reaches_another_zone` |
| A takeover trusts the address instead of the marker | `recovers_from_zones_that_return_at_swapped_addresses` |
| Two addresses of one store count twice | `two_addresses_of_one_zone_count_once` |
| No alias check at start | `host_refuses_two_addresses_of_a_zone_that_is_too_slow_for_the_probe` (new) |
| A takeover stops at the first quorum | `takeover_reads_a_slow_zone` |
| Missing slots go unnoticed | `heartbeat_exposes_a_zone_that_lost_its_last_slots` |
| Heartbeats publish no lane ends | `heartbeat_exposes_a_zone_that_lost_its_last_slots` |
| The ends in commits are ignored | `later_commit_exposes_a_zone_that_lost_the_last_slot_of_a_lane` |
| A recoverer publishes no ends | `zone_that_lacked_a_slot_does_not_count_for_a_later_recoverer` |
| Slots in another member's store are not read | `recovers_flushes_that_went_to_swapped_zones` |
| A lost seal goes unnoticed | `recovers_a_flush_that_replaced_a_deleted_seal` |
| Without a lease, a flush does not read the descriptor | `zone_that_lost_its_seals_does_not_acknowledge_a_fenced_flush` |
| No check of the stores before disks are declared damaged | `slots_that_vanish_during_a_takeover_damage_no_disk` |

### Lost and flapping zones

| Mutation | A test that fails |
|---|---|
| A failed member stays in its group | `zone_that_stays_down_leaves_the_quorum` |
| A lost member hurries no checkpoint | `zone_that_stays_down_leaves_the_quorum` |
| Every replaced group hurries checkpoints | `zone_that_fails_repeatedly_causes_few_checkpoints_and_returns_when_it_works` |
| No quarantine | `zone_that_fails_repeatedly_causes_few_checkpoints_and_returns_when_it_works` |
| `accept-checkpoint` cannot end a stalled takeover | `accepting_a_checkpoint_discards_nothing_that_can_be_recovered` |

### Copies of the main bucket

| Mutation | A test that fails |
|---|---|
| Any host deletes zonal records | `takeover_in_a_copy_of_the_main_bucket_keeps_the_records_of_the_original` |
| A witness does not wait for its own next heartbeat | `running_host_keeps_the_records_after_its_bucket_was_replaced_by_a_backup` |
| The sweep marks a log that holds a damaged disk | `sweep_neither_marks_nor_cleans_up_a_log_that_is_active_or_holds_a_damaged_disk` |

### Older hosts

| Mutation | A test that fails |
|---|---|
| `delete` sends the `DELETE` method | `previous_release_refuses_the_deletes_and_purges_of_this_one` |
| `delete --purge` sends the `DELETE` method | `previous_release_refuses_the_deletes_and_purges_of_this_one` |
| Unknown condition headers are ignored | `request_with_an_unknown_condition_header_is_refused` |

### Blocked takeovers

| Mutation | A test that fails |
|---|---|
| A stalled claim is renewed like any other | `stalled_takeover_shows_its_cause_and_blocks_no_other_host` |
| Passive logs fill a watcher's positions | `unrecoverable_logs_do_not_stop_failure_detection` |
| A log's marker waits for the clean-up of its zones | `recovered_log_gives_up_its_share_of_gc_while_a_zone_is_down` |

### Responses that abort or stall a host

| Mutation | A test that fails |
|---|---|
| A delete error without a key panics | `foreign_keys_and_keyless_delete_errors_stop_nothing` (new) |
| A foreign key fails a listing | `foreign_keys_and_keyless_delete_errors_stop_nothing` |
| A failed renewal discards the credentials | `a_failed_renewal_matters_only_once_the_session_has_expired` |
| Sessions are not renewed in advance | `sessions_are_renewed_before_they_expire` |
| A pack entry is not read again | `equally_corrupted_responses_damage_no_commit_header_record_or_pack_entry` |
| A commit header is not read again | `equally_corrupted_responses_damage_no_commit_header_record_or_pack_entry` |
| A record is not read again | `equally_corrupted_responses_damage_no_commit_header_record_or_pack_entry` (new) |
| Two equal responses confirm damage | `stops_at_an_intact_or_a_repeated_result` |
| A corrupt response fails the start-up probe | `probe_repeats_a_corrupt_range_or_listing` (new) |

### Timeouts

| Mutation | A test that fails |
|---|---|
| Progress does not extend a timeout | `store_neither_repeats_nor_duplicates_a_request_that_makes_progress` |
| Imports ignore the link's rate | `no_batch_waits_for_a_minute_on_a_slow_link_and_a_fast_one_gets_all_batches` |
| A peer's verification ends with its probe | `hosts_that_first_meet_on_a_slow_store_are_healthy` (new) |

### Rotation

| Mutation | A test that fails |
|---|---|
| New TLS files are not verified | `certificate_that_clients_would_refuse_is_not_loaded` |
| New keys replace the old ones unverified | `follows_the_credentials_file_unless_the_environment_has_another_key` |
| The store's certificate authorities are not reloaded | `verifies_the_stores_certificate_through_a_proxy_and_reloads_its_authority` |

### Clients that hang up

| Mutation | A test that fails |
|---|---|
| NBD requests continue | `cancels_the_requests_of_a_client_that_hangs_up` |
| vhost-user-blk requests continue | `serves_one_vmm_and_fails_its_requests_before_the_next` |

### False reports

| Mutation | A test that fails |
|---|---|
| fsck ignores log stores | `fsck_reports_a_failed_zone_before_and_after_it_leaves_the_group` |
| fsck ignores a store that has left its group | `fsck_reports_a_failed_zone_before_and_after_it_leaves_the_group` |
| Fallbacks to the main bucket are not counted | `counts_every_flush_that_goes_to_the_main_bucket` |
| A drain skips the disks of earlier processes | `drain_ends_the_attachments_of_earlier_processes` |
| A purge stops at a cancelled import | `purge_skips_the_imports_that_followed_a_deleted_disk` |
| An export does not follow an undelete | `export_follows_an_undelete_that_overtakes_its_read` |
| A wake's timeout does not name the zone | `timeout_of_a_wake_names_the_zones_that_its_takeover_waits_for` (new) |

### Garbage

| Mutation | A test that fails |
|---|---|
| A failed merge is not repeated | `reports_and_repeats_a_failed_merge_of_an_awake_disk` |
| Compaction only estimates its pages | `stops_compacting_snapshots_that_consist_mostly_of_pages` |
| No shortcuts past purged ancestors | `cost_of_a_disk_does_not_grow_with_its_purged_ancestors` |
| Unflushed packs are not collected | `bounds_the_space_of_a_guest_that_never_flushes` |
| The probe writes while deletes fail | `probe_writes_nothing_while_deletes_fail` |
| The keys of interrupted probes stay | `keys_of_an_interrupted_probe_are_deleted` |
| `gc` leaves late commit objects | `records_without_a_witness_stay_until_the_operator_vouches_for_the_bucket` |
| No periodic sweep of late commit objects | `gc_on_any_host_deletes_commits_that_arrive_after_the_clean_up` (new) |
| A soft-deleted fork collects no inherited packs | `only_fork_erases_what_its_purged_parent_had_overwritten_or_wrote_later` |
| Inherited packs are not erased | `only_fork_erases_what_its_purged_parent_had_overwritten_or_wrote_later` |
| A purge reads all pages of snapshots | `purges_a_disk_whose_page_or_directory_of_snapshots_is_damaged` |

### Others

| Mutation | A test that fails |
|---|---|
| b8682a4: fsck reads single pages under a small memory limit | `reads_pages_in_batches_under_a_small_memory_limit` |
| b5766c2: a merge reads a run before its upload | `checkpoint_of_moved_blocks_and_a_spill_reads_only_uploaded_packs` |
| 50a42ba: a successor runs commands during the hand-over | `sleep_that_reaches_the_successor_before_its_disk_does_not_fence_the_predecessor` (new) |
| 50a42ba: a handshake gets 50 ms | `only_a_detachment_waits_for_a_slow_handshake` (new) |
| 50a42ba: an export's id reaches a fork's pin | `export_id_neither_replaces_nor_releases_the_pin_of_a_fork` (new) |
| 2653184: an export flushes the page cache before the scope check | `export_flushes_the_page_cache_only_within_the_scope_of_its_token` (new) |
| 4931044: waiting sleeps keep large records out of their window | `waiting_sleeps_do_not_keep_large_records_out_of_their_window` (new) |

## Tests that depended on timing

| Test | Race | Now |
|---|---|---|
| An old host's GC refuses a new pin | The new host's GC transferred the purged parent's packs first, so the old host refused the head instead | That host has no GC, and a second step covers the head |
| Placement of a burst, and of forks | Placement skips a host that answers 250 ms late | Paused clock |
| A copied bucket, a lost log and a shared takeover | An automatic takeover could begin before the test's own step | No host that could begin it |
| The simulator reaches rare paths | 17 of 2,500 seeds transferred packs, so 500 seeds missed that after 3% of all changes | An operation purges a fork's parent, and up to 1,500 seeds run |

## A false report of damage

With the new operation, seed 1751 of 10,000 failed: a forced wake reported two intact log stores as incomplete. Two addresses
were swapped while the takeover listed them, and swapped back before it checked their markers. No response but a marker
shows which bucket answers, so a check before and after each read would only narrow the window. The takeover now repeats
the whole attempt, and reports damage when two attempts agree. If two stores seem to lose their seals in such a swap, the
wake still fails, and the next one succeeds.

## A flush that was acknowledged too early

Seed 36,275, one of 40,000, found a loss in the re-attachment that publishes a checkpoint in the same swap. A record had landed
in the old log ahead of its ancestor. The checkpoint supplied the ancestor, which completed the chain and acknowledged the
record's flush, although the head had left the record's epoch. A crash before the next checkpoint would have lost it. The
records of the old epoch are now forgotten first. No release had that kind of re-attachment.

## 110,000 seeds

At fd511f8, two of the seeds 0 to 109,999 failed. Neither shows lost or wrong data, and neither is fixed.

| Seed | Failure | Cause |
|---|---|---|
| 12453 | fsck reports that a disk changes too fast to be checked | Its head changed twice a second, and each of 20 attempts took about 4 s on a store with up to 600 ms of latency |
| 68786 | A forced wake reports damage | Two zones exchanged addresses four times during one takeover, so one seemed to have lost a seal. An audit recovered a copy from after the last exchange |

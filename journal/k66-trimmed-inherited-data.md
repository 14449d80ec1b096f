# K66: a sole fork kept the purged data that it had trimmed

**Found by** an independent test of GC, which searched the packs for a marker that the fork had trimmed before its parent's purge.

**Cause.** A block counts as live until the run that names it is merged with the run that hides it. The erasure merged only runs
that an ancestor had written, so it missed an own run that names inherited packs, and the own runs of a snapshot.

**Fix.** While a disk has inherited packs, GC merges all runs of each manifest that does not extend another. One that does hides
only what the other still uses. The rule reads only the head, so no restart loses it. A holder applies it to the current content
once for each inheritance or wake, since each checkpoint would make it due again. The rules for deleting are unchanged.

**Cost.** A successor rewrites its index once in each wake and after each sleep. Merged snapshots share no pages, so the merges
are omitted if the pages would exceed a 16th of the inherited bytes.

**Test.** `only_fork_erases_what_it_has_trimmed_before_the_purge`.

## Records that stayed in the log stores

A host that outlived its takeover left its sealed log's records if every witness was gone. An independent fault campaign showed that
pauses suffice, since a host stops being a witness when its own log is sealed.

**Cause.** The host could not tell its bucket from a [copy](k06-gc-in-a-copy.md) that had replaced it meanwhile. The proof for that is
a successful heartbeat, and a takeover overwrote the version that the next one would have compared.

**Fix.** The descriptor keeps `heartbeat_count` through the takeover. A host is a witness of its own `Recovered` log if that has its
last successful heartbeat. The `witness` model checks this. A copy with that heartbeat passes, as it always has: without a takeover, the
host continues there, and truncates the same records.

**Cost.** A few bytes in each descriptor. A recoverer of 0.3.0 drops the field, and the records then stay as before.

**Rejected.** The same proof for other hosts' logs. A host that is moved to a copy during a pause could then delete the records of a
host that still runs on the original. A marker written before `Recovered` would reach copies too early.

**Still open.** The log's host crashes, and every other witness restarts or is taken over before the clean-up:
`history/restarted_witness_leaks_zonal_records.py`. The new processes then see exactly what they would see in a copy that was made at the
crash, so no rule can delete the records in one and keep them in the other.

**Tests.** `host_deletes_the_records_of_its_sealed_log_only_if_the_bucket_has_its_last_heartbeat`,
`history/paused_witness_leaks_zonal_records.py` and `history/surviving_host_leaks_zonal_records.py`.

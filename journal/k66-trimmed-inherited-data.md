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

**Failed attempt.** The descriptor kept the number of its last heartbeat through the takeover, and a host was a witness of its own
`Recovered` log if that had its last successful heartbeat. A copy with that heartbeat passed. That seemed no new risk, since a host that
continues on such a copy truncates the same records. But it turned a host that was already fenced into one that deletes them, and lost
flushes ([K176](k176-host-on-current-copy.md)). The change was reverted. Tag 16 of the descriptor held that number in no release.

**Rejected.** The same proof for other hosts' logs. A host that is moved to a copy during a pause could then delete the records of a
host that still runs on the original. A marker written before `Recovered` would reach copies too early.

**Still open.** Every witness restarts or is taken over before the clean-up. The remaining hosts then see exactly what they would see in a
copy, so no rule can delete the records in one and keep them in the other: `history/restarted_witness_leaks_zonal_records.py`,
`history/paused_witness_leaks_zonal_records.py` and `history/surviving_host_leaks_zonal_records.py`.

An independent check of recorded histories found one more trigger: a forced wake from a host that no peer could reach since its log
was opened. `history/partitioned_host_leaks_zonal_records.py` is an expected failure.

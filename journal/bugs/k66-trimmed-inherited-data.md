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

### Why no rule deletes them

Each of the four scripts is history A, and has a history B.

| | History A | History B |
|---|---|---|
| The main bucket | The original | A copy with all metadata, made at the log's last heartbeat |
| The takeover, the purge and all later requests reach | The original | The copy, at the same address |
| The original | Has released and purged the disk | Is offline. Its head names the log, and only the records have the flushes |
| Required | Delete the records | Keep them |

Every running process gets the same responses in both, so it deletes in both or in neither:

- A process that started after the crash has no memory, and the copy has every object.
- The log stores are shared, and get the same writes in both. So does a local file that a stopping witness might leave.
- A host whose log was sealed sent no successful heartbeat since the copy was made. One that is sealed in the copy sees the same
  ([K176](k176-host-on-current-copy.md)).
- A purge proves nothing, since the copy's purge does not bind the original. Waiting proves nothing, since the original may be offline for any time.

[K177](k177-host-on-outdated-copy.md)'s modification time does not help. A different time proves a copy, but an equal one does not prove the
original. Deleting on an equal time would pass all four scripts, and destroy the original's flushes in each recovery drill on a replica or
a filesystem snapshot, which is safe today.

Only the knowledge of a witness separates A from B. A stopping witness could keep it by waiting for the takeover, but each restart would then stall its
guests for a heartbeat of every watched host, and the other three triggers would remain. Encrypting records with a key in the main bucket would let each bucket erase its
own access, but frees no space, and needs a new format for every record.

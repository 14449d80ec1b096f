# K524: one stalled source host stopped all backups

**Found by** an independent test of backups. A disk on a healthy host got no point for 131 s, and a stalled URL left healthy disks behind.

**Cause.** A failed job kept its slot through five attempts. The probe of a URL did not need the store.

**Fix.** Repetitions run in later rounds, and end at the pass's deadline. After a slow failure, a round runs only two jobs for that holder's disks, until one succeeds. The probe reads the bucket, and is hedged after 1 s.

**Cost.** A pass still waits for the timeouts of two rounds, about a minute.

**Test.** `the_disks_of_a_stalled_host_stop_no_other`, `skips_a_source_url_whose_host_cannot_read_its_store`. Seen to fail with the fix disabled.

# K308: a rewritten host marker leaked the records in the log stores

An independent test of an attempted fix of [K177](k177-host-on-outdated-copy.md) found it. After `hosts/<log id>` was rewritten with the same bytes, or
deleted, each host opened a new log, and the old logs' records stayed in the log stores. No flush was lost, and no release had it.

**Cause.** A host took a new modification time of its marker for a copy of the main bucket, and deleted none of that log's records.

**Fix.** That attempt was reverted.

**Test.** `leads/rewritten_host_marker_leaks_records.py`.

# K822: a purged restore keeps the data of its expired restore points

Open. An independent test of GC's fixes found this regression. 60 s after the purge of a restored disk with 30 snapshots, the target had 29 pins, and 30 MiB for 1.

**Cause.** A purge deletes only the pin of the fork's parent snapshot. It leaves those of inherited snapshots to the parent's examination, which trusts a listing of over 16.

**Test.** `tests/reproductions/k822_purged_restore_keeps_snapshots.py`.

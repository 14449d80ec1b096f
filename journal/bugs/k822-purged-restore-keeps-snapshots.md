# K822: a purged fork with many inherited snapshots kept them in its parent

**Found by** an independent test of the fixes of GC. 30 MiB stayed for 1.

**Cause.** A purged fork deletes only its first pin, and leaves the others to its parent's examination, which since K614 trusted
any listing of over 16 snapshots.

**Fix.** An examination checks 16 snapshots at a time, and stops only once all 16 are needed. A few unneeded pins among many
needed ones can still stay until the audit.

**Cost.** The pins of 16 snapshots in each such examination.

**Test.** That of K821, which has the same line as its cause.

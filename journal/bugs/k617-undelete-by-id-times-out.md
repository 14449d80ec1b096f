# K617: `undelete --id` timed out after 6,000 reuses of a name

**Found by** an independent test of operators' mistakes.

**Cause.** The search read 16 incarnations at a time.

**Fix.** A search by id reads 256 at a time. It is still linear in the reuses of the name.

**Cost.** Up to 240 needless GETs for such a request.

**Test.** `undelete_by_id_reads_many_incarnations_at_once`, seen to fail without the fix.

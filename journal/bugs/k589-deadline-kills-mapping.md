# K589: `--request-deadline` killed a VMM that maps its memory

**Found by** an independent test with a deadline of 2 s and an outage of 8 s. The process died of SIGBUS.

**Cause.** The deadline applied to every read, and the kernel turns a failed read of a page fault into that signal.

**Fix.** Reads of a mappable file have no deadline. Its writes and flushes keep theirs.

**Cost.** None.

**Test.** `request_deadline_fails_no_read_of_a_mappable_file`. It fails without the fix.

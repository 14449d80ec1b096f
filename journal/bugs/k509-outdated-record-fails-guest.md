# K509: an outdated record gave a restarted guest EIO

**Found by** an independent test of tenants. The disk was resumed, and a read of a newer key's data failed after one poll.

**Cause.** As for [K502](k502-outdated-record-is-edited.md), an outdated record loaded like the current one.

**Fix.** It no longer loads, so the resumption waits. A read of an unknown key waits for a current record, not for any answer.

**Cost.** None beyond K502's.

**Test.** `outdated_record_is_neither_used_nor_rotated_nor_rewrapped` and `read_of_a_newer_key_waits_while_the_record_is_outdated`. Each
failed with its check disabled.

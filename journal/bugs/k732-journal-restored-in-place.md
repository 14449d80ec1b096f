# K732: a journal and its count that are restored in place give the guest old data

Open. It is the remainder of [K640](k640-journal-written-back.md), and was found during its fix. After a crash, both files were overwritten with earlier contents, without a
truncation. The guest continued, and read a block that it had overwritten.

**Cause.** Everything that changes with each write is memory, which such a writer can restore too. K640's file has the options.

**Test.** `tests/reproductions/k732_journal_restored_in_place.py`.

# K933: a deleted journal cannot grow, so writes before its restoration leave the guest unprotected

Open. An independent test of the fix of K588 found it. After 2 MiB within the second of the deletion, a crash before the next flush ended the guest. `unprotected_disks` showed that.

**Cause.** A journal has no descriptor, and grows through its path. It overflows instead, and the restoration copies that state.

**Lead.** A sparse file of the full capacity needs no growth, but every copy of it would have `journal-size` bytes, and it would fail under a limit on file sizes. The restoration may not flush: only a guest cuts a generation. Neither was tried.

**Test.** `tests/reproductions/k933_deleted_journal_overflows.py`.

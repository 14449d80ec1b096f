# K588: a second without descriptors, or a deleted journal, left a guest unprotected

**Found by** independent tests of open leads and of crashes. A later crash ended the guest, and `unprotected_disks` missed the deletion.

**Cause.** A journal opened its path to grow. Nothing noticed that the path was gone.

**Fix.** It grows with `truncate`, which needs no descriptor. Each second the daemon lists the journals. It counts a missing one as unprotected, creates its socket or marker again, and copies the
mapping to a new file. The old file is marked as abandoned first, since it may only have been renamed. A crash within that second still ends the guest, and [K933](k933-deleted-journal-overflows.md) remains.

**Cost.** Two directory listings a second. The disk's writes wait for the copy.

**Tests.** `guest_survives_a_crash_after_writes_without_a_free_descriptor` and `deleted_journal_counts_as_unprotected_until_it_is_recreated_with_its_writes`, which fail without the fix, and
`moves_to_another_storage_only_with_space_and_without_a_reservation`.

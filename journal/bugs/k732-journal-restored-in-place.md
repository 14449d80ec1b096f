# K732: a journal and its count that were restored in place gave the guest old data

**Found** during the fix of [K640](k640-journal-written-back.md). After a crash, both files were overwritten with earlier contents, without a
truncation. The guest continued, and read a block that it had overwritten.

**Cause.** The count was in the file's content. We had concluded that any memory which changes without a system call can be restored too.

**Fix.** That is wrong for the rest of a file's last page: a mapping reaches it and tmpfs keeps it, but `read` and `write` do not. The count is stored there too. If a kernel zeroes it, the first count
still applies, so no guest is refused wrongly. A file's `mtime` was rejected again, since a page fault after a swap-out changes it.

**Cost.** One more store for each commit, in the same cache line.

**Test.** A further case of `refuses_a_file_whose_earlier_content_was_written_back`, seen to fail without the fix.

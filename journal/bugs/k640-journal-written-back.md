# K640: an earlier content of a write journal gave the guest old data

**Found by** an independent test of crashes, which copied a journal, let the guest write, killed the daemon and wrote the copy back. The manual had declared that undetectable.

**Cause.** Everything that dated a journal was in the file itself, or changed only with a flush or a resumption.

**Fix.** Each commit is counted in the journal's header and then in a second mapped file. A journal with the lower count is refused. `cp` of the whole directory
would restore both, so the second file has a page allocated beyond its end, which a truncation frees and no copy recreates. Release 0.5.0 changes neither count, so a rollback refuses nobody.

| Other option | Why not |
|---|---|
| The file's `mtime` or `ctime` | The daemon's own page faults change them, `cp -p` restores the one, and a relabeling changes the other |
| A System V segment, which nobody copies | It leaks when a directory is deleted, and a container has its own |
| A mode without write permission | Root ignores it |

A writer that restores both files in place without truncating them was [K732](k732-journal-restored-in-place.md).

**Cost.** Two stores for each commit, and 8 KiB of tmpfs, an inode and a mapping for each awake disk. Without space for the file, the journal works as before.

**Tests.** `refuses_a_file_whose_earlier_content_was_written_back` and `refuses_a_journal_whose_earlier_content_was_written_back`. The first fails without the check, and the second on 0.5.0.

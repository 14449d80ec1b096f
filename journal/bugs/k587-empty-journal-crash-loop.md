# K587: an empty journal in a full tmpfs killed every start with SIGBUS

**Found by** an independent test of crashes.

**Cause.** The header of a file of 0 bytes was read through the mapping, which needs a page.

**Fix.** The header is allocated before the file is mapped. Without space, that one resumption is postponed.

**Cost.** One system call for each journal.

**Test.** `full_tmpfs_fails_the_open_of_an_empty_file_without_a_signal`. It fails on 0.5.0.

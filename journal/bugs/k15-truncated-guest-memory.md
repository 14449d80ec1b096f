# A VMM could kill the daemon with SIGBUS

Found by a review of the documented caveats.

The length of a memory file was checked only when it was mapped.

**Fix.** A handler replaces the region with anonymous memory and flags its connection, which ends. The flag is checked
between reading a request and executing it, or the zeros would reach the disk. Requiring seals would exclude file-backed
memory, and not cover a full tmpfs.

**Cost.** Two atomic loads for each request.

**Test.** `truncated_memory_ends_only_its_connection_and_writes_nothing`.

# K586: a changed `mount-socket`, or a deleted `socket-dir`, stranded open files

**Found by** an independent test of files. Their requests hung, after a restart or instead of failing after a forced wake.

**Cause.** The daemon sent every request to whichever service listened at the configured path, and that was no longer the one that held the file.

**Fix.** A file's marker has the socket of its service, which the daemon uses for that file. A service that the daemon has started listens again if its socket is deleted.
Any service that finds another at its path passes its files to that one and exits. Refusing the change would have needed the same marker, and would have blocked a restart.

A marker of 0.5.0 is empty until a later release has served the file. A change from one `mount-socket` to another, or to none, in that same step still strands it.

**Cost.** One read of the marker for each open of a file, and one `stat` in the service every 0.5 s.

**Tests.** `file_stays_with_its_mount_service_after_a_change_of_the_setting` and `file_survives_a_crash_and_ends_with_its_disk_after_the_deletion_of_the_socket_directory`. Both fail without the fix.

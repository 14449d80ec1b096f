# K931, K932: the fix of K586 chose the wrong mount service

**Found by** an independent test of that fix, before any release. A graceful restart stranded open files if a supervised service mounted in `SOCKET_DIR/files`, or if its socket had moved.

**Cause.** A mount point in that directory counted as proof of the daemon's own service, and overrode the marker. The marker's path was used even if it no longer existed.

**Fix.** The marker decides while its path exists. Otherwise the daemon's own service is used only if it listens and has the mount point, and else the configured one. The marker is truncated after a write.

**Cost.** One `stat` for each open of a file.

**Test.** `file_of_a_service_in_the_socket_directory_continues_also_after_its_socket_has_moved`. It fails without the fix.

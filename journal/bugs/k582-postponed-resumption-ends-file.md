# K582: a file's guest was ended after 10 minutes although the daemon ran

**Found by** an independent test that restarted the daemon during a long outage of the key store. A stop that waited for the store did the same.

**Cause.** The daemon held a file's lease only while it served the file.

**Fix.** It holds the lease of a file whose resumption has been pending for 5 s, and that of a suspended file until it exits.

**Cost.** One descriptor for each such file.

**Test.** `held_file_outlasts_the_timeout_of_the_mount_service`, which fails without the lease. It does not cover the lease of a suspended file.

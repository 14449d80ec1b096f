# K831: the CLI could not limit a `sleep` to its own attachment

**Found by** an independent comparison of the manuals. A script whose guest had moved put the next guest's disk to sleep, and got that guest's content version for its memory snapshot.

**Cause.** Only the API had `?attachment=`.

**Fix.** `wake` prints the attachment's id, and `sleep --attachment ID` sends it. A plain `sleep` still means the current attachment: it keeps every completed write, and its deadline keeps it from running late.

**Cost.** None.

**Test.** `sleep_of_an_earlier_attachment_leaves_the_disk_awake`, seen to fail on the earlier binary.

# K562: two rolled-back log servers lost a minute of flushes unnoticed

**Found by** an independent test of the manual's caveats. One zone and the bucket were down. The files of the other two servers were restored after the host's loss, and the wake
succeeded without 586 flushes. A `--data-dir` on a tmpfs was accepted too.

**Cause.** Two restarted members cover their pair, or a power loss would block every disk. Only a heartbeat publishes the end that reveals a rollback.

**Fix.** The catalog records the birth time of its file. A server that finds another one adds 1 to each incarnation, and two such members do not cover their pair. One
does with a member that has merely restarted, so a restore beside a power loss still recovers. Servers of 0.5.0 ignore the field, and its hosts do not count such a member. A tmpfs or ramfs is refused.

**What cannot be detected.** A snapshot of the device keeps the birth time, and so does a copy into the existing file. Take two histories that are equal until both
devices are imaged, during an outage of the bucket and of the third zone. In the first, all machines lose power then. In the second the guest flushes
for a minute, all machines stop, and the images are restored. The bucket, the third server and both devices are equal in the two, and the first must wake.

| Option | Why it was rejected |
|---|---|
| Servers record each other's ends | Both records are rolled back |
| Compare the file's change time with its last entry's | Wall clocks would decide, and a snapshot keeps both |
| Two restarted members always need an operator | Every power loss would |
| A group of two counts only for 2.5 s after a heartbeat | It bounds the loss, but stalls every guest whenever a zone's outage reaches the bucket too, to protect against three further faults |

**Cost.** No request. After a copy of two servers' directories, even a current one, a dead host's disks need `accept-checkpoint`, which keeps every flush that they have.

**Tests.** `servers_on_copies_of_their_files_show_no_absence_together` and `streams_in_a_copy_of_the_file_have_other_incarnations` were seen to fail.
`refuses_a_data_directory_in_memory`, and the model's rule `RefuseTwoCopiedMembers`.

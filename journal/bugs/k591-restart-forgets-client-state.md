# K591, K761: a restart or upgrade forgot what a disk's client had done, and a socket never began a new check

**Found by** independent tests of restarts, files and NBD. A disk without a client lost its quiesced mark, so a later loss of its host gave `unflushed_writes`. A guest
without flushes was not reported after an upgrade, or after an earlier client of its socket had flushed.

**Cause.** Neither the journal nor the hand-over carried the client's state, so every continued export counted as connected and checked. Only files reported a new client.

**Fix.** Both carry one `ClientState`, and the journal's copy follows each change. All protocols report a client. One that follows no disconnection is the guest
that reconnects after a restart, and keeps its result. The 30 s start again with the first write in a new process.

**Cost.** One swap of the head after a restart or upgrade for each disk without a client. A socket's client now ends a disk's quiescence when it connects, instead of at its first write.

**Tests.** `checks_each_client_once_across_an_upgrade_a_stop_and_a_crash` and `resumption_quiesces_a_disk_again_only_if_it_had_no_client`. The first fails on 0.5.0, and the second without the fix.

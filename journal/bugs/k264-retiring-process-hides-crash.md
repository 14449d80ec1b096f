# K264: a container exited with 0 after its daemon had crashed

**Found by** a review of [K185's fix](k185-inherited-children-count-as-successors.md). After two upgrades, the second successor crashed while the
first was still retiring its log. The container reported success, so a policy of restarting on failure left the host down.

**Cause.** The waiting process takes the exit status of the last process in the successors' group, which was the replaced one.

**Fix.** A process that has handed over to a successor of its own leaves that group before it exits. Counting every failure would not do:
a successor that failed to start would fail a later graceful stop.

**Test.** `crash_of_a_successor_fails_the_container_although_its_predecessor_exits_later`.

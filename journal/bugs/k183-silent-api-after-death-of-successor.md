# K183: a host answered no probe after the death of an upgrade's successor

**Found by** following a lead from [K182](k182-silent-api-during-resumption.md). The predecessor stops its API before disks move, and started it again
only when every move had ended. With one slow head and a dead successor, nothing confirmed its attachments, so a forced wake of one disk exposed the others.

**Fix.** The predecessor watches the control connection. When that closes before the last move has ended, it serves the API again. Requests other than
queries wait until the hand-over has failed.

**Test.** `predecessor_confirms_its_attachments_after_the_death_of_its_successor`.

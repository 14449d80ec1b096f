# K613: `usage` timed out beside a chain of 200 forks

**Found by** an independent test of the lifecycle.

**Cause.** The attribution of a purged parent listed the pins of each generation in turn.

**Fix.** It follows the successors, and the pointer by which an ancestor confirms a shortcut (K532). The script's requests take
1.1 to 1.4 s instead of timing out after 60.

**Cost.** None.

**Test.** `usage_does_not_read_each_generation_of_another_chain`, seen to fail without the fix.

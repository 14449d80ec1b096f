# K230: a fork answered with a size of 0

An independent test of the clients saw it once, after a lost response and a purge of the fork.

**Cause.** The answer described the current head at the fork's key, which a tombstone or a redirect had replaced.

**Fix.** It describes the head that the fork wrote, as in K226.

**Test.** `fork_describes_no_redirect`.

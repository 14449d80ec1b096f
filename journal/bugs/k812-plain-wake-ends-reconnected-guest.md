# K812: a plain wake ends a guest that has only read since an earlier client left

An independent test of the fix of K771 found it. A client flushed and disconnected, a guest connected and read for 5 s, and the daemon crashed. A plain wake on another host
then ended that guest. No write was lost.

**Cause.** The next write cleared `is_quiesced`, not the next connection, and a wake of a quiesced disk needs no consent.

**Fix.** That of K591 and K761: a socket's client ends the quiescence when it connects. The finder's script passed after it, and the wake was refused. No Rust test is specific to this bug.

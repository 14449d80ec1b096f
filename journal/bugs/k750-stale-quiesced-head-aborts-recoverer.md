# K750: a forced wake aborted its host if a quiesced disk was written before the seals

**Found by** an independent test of takeovers. No object was lost.

**Cause.** The recoverer may use a head that it read before the seals, because the swap then shows whether it is current. The
panic of K536 came before that swap.

**Fix.** That of K536: the flag is cleared, the swap conflicts, and the recoverer continues with the current head.

**Cost.** None.

**Test.** `takeover_keeps_a_flush_that_follows_its_read_of_a_quiesced_head` passes without the fix too, so it does not reach that
order. The first test of K536 fails on the same transition.

# K541: after a crash, a daemon accepted a caching proxy's stale heads

**Found by** an independent review of the design. A fork then got the content of a deleted snapshot. Only the check of the store ends the discovery of proofs, and a start after a crash skipped it.

**Fix, cost and test.** Those of [K540](k540-crash-trusts-unverified-checksum.md): every start checks the store.

# K542: after a crash, a daemon on Ceph RGW never worked again

**Found by** an independent test of the promises. Every swap got 412, and SIGTERM waited for one. Only the check of the store selects the unquoted `If-Match`, and a start after a crash skipped it.

**Fix, cost and test.** Those of [K540](k540-crash-trusts-unverified-checksum.md): every start checks the store.

# K796: while the store rejected deletes, a crashed daemon did not start again

**Found by** an independent test of the fix of [K540](k540-crash-trusts-unverified-checksum.md), which had caused it. It was in no release.

**Cause.** The check of the store begins with a delete, and a start after a crash now ran it.

**Fix.** While guests wait, a failing delete is a warning, as it is for a running host. The check then looks for a cache of objects with an overwrite instead. It costs nothing.

**Test.** `rejected_deletes_fail_the_probe_only_without_guests`, whose first assertion is the earlier behaviour.

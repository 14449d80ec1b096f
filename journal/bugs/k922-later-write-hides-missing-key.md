# K922: one later write let `tenant adopt` accept a key store that lacked a key

**Found by** an independent test of the fix of [K791](k791-move-begun-on-previous-release.md).

**Cause.** The check stopped at each disk's newest pack, since keys are activated in order. A host that already uses the incomplete copy writes with the earlier key again.

**Fix.** It reads the key id of every pack of a tenant's disk.

**Cost.** One GET of 64 bytes for each such pack, in the first adoption only. It was not timed.

**Test.** `copy_at_the_same_url_that_lacks_an_unrecorded_key_is_not_adopted` now writes before a second adoption, and was seen to fail without the fix.

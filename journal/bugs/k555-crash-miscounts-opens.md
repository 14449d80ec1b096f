# K555: a crash corrupted a file's count of opens

**Found by** independent tests of files and of crashes. `sleep` then ended a running guest, or stayed `busy`.

**Cause.** The state remembered only the last counted `OPEN` or `RELEASE`. The kernel can resend another one first, which replaced that id, so the counted one was counted again.

**Fix.** Each new server moves its crashed predecessor's id to a list, which no request changes. The list has 32 entries, as many as the crashes in a row that a guest survives.

A set of handles would be idempotent by itself. But the descriptors that 0.5.0 has opened all have the handle 0, a rollback would leave the set outdated, and a set of over a page
cannot be written atomically with the count that 0.5.0 reads.

**Cost.** The state has 288 bytes instead of 32.

**Test.** `counts_a_resent_open_or_release_once_in_any_order`. It fails with only the last id.

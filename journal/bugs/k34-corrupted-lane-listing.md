# K34: a corrupted listing made a log unrecoverable

An independent test flipped one bit of the last key in a lane's listing. The recoverer stored a seal 16 slots beyond the
lane's end, and all of the host's disks were damaged for good.

**Cause.** A seal proves the slots below it, but its position came from one listing, which has no checksum.

**Fix.** Every listing that positions a seal in a takeover is confirmed by a one-byte GET of its last slot, and repeated
if that is absent. A listing that is too short is harmless, since the seal's PUT then conflicts and moves on. The
clean-up of a log store may still store a stray seal, but [deletes no other](k71-clean-up-deletes-first-seal.md).

**Cost.** One more round trip in each takeover.

**Test.** `corrupted_listing_puts_no_seal_beyond_the_end_of_a_lane`.

**Second attempt.** An independent review repeated the same corruption for 3 s. After four equal listings, the last slot was used
although every GET had denied it. Such entries are now dropped from the end of the listing. One whose number matches the count of
entries stays, since no changed key can produce it, and it shows a lost object.

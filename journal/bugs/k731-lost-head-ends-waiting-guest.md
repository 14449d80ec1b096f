# K731: a head that was lost or damaged for a moment ended a waiting guest

**Found by** a review of the code.

**Cause.** A resumption took all damage for a final refusal and deleted the journal, although putting the object back repairs the disk. A running holder
likewise closed its disk on every error of a swap or re-attachment.

**Fix.** Damage in the store postpones a resumption. A holder waits out a missing key, an unavailable log and an inconsistent store. It still closes a disk whose head is damaged or gone:
without checkpoints, its records would keep the log of all the host's disks from being truncated.

**Cost.** The guest of a disk that is never repaired waits until its attachment is ended, with one attempt a second.

**Test.** `resumption_waits_for_a_lost_or_damaged_head`, which fails without the fix. The holder's retry has none: no fault was found that gives it one of these errors.

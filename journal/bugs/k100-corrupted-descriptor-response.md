# K100: a corrupted response made a forced wake end all other guests

**Found by** an independent test that corrupted a holder's GETs of its descriptor for 0.3 s, without a checksum header.

**Cause.** The holder read the descriptor once, kept the error, and had to assume that every attachment was evicted.

**Fix.** Every read of a descriptor is repeated until it decodes, or four responses in a row are equal. So is the read-back of a
swap that conflicted, whose corruption made a recoverer report damage.

**Cost.** Three more GETs for each read of a descriptor that is really damaged, or in a newer format.

**Test.** `corrupted_responses_for_the_descriptor_evict_no_other_disk`.

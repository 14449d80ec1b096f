# A restart discarded resume records

Found by an independent test of restarts and upgrades.

Resuming all disks at once used every descriptor, and a failed bind sleeps its disk. A record of 0.1.0 names no store,
and was claimed before its disk was looked up.

**Fix.** One disk resumes at a time for each 128 descriptors of the limit. A record without a store is claimed only once
its disk is found.

**Open.** A bind that fails for another reason still ends its guest.

**Wrong guess.** The first version waited for its turn before it took the disk's lock, so a wake could overtake the
resumption and end the guest.

**Tests.** `resumes_disks_that_need_most_of_the_descriptor_limit`,
`record_without_a_store_outlasts_a_start_with_another_store`.

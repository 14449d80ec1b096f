# K191: each pass waited again for a silent zone

**Found by** an independent test of the takeover in several passes (K22), before any release had them. With a host and one zone lost, 10 of
20 wakes timed out after 60 s. No data was lost.

**Cause.** Each pass seals and reads the log stores anew, and waited 5 s for the silent one. It also forgot at which stores reads of
records had stalled.

**Fix.** Both are kept from pass to pass. A pass still tries every address, but ends its wait once the complete stores suffice and all that
remain were silent in the previous pass. It thus relies on the stores that a single pass would have used, and checks them against the ends that
earlier passes saw. If they are too few, or an attempt restarts, it waits for every address again.

**Tests.** `only_the_first_pass_waits_for_a_silent_or_stalled_zone`, `later_pass_waits_for_a_silent_zone_once_the_others_are_too_few` and
`stores/each_pass_waits_for_silent_zone.py`.

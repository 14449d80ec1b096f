# K936: a discard behind a lost descriptor missed the last log server

**Found by** an independent test of the fix of [K920](k920-discard-ignores-other-hosts-servers.md), whose mistake was to add a sentence to the manual for the rest.

**Cause.** Descriptors name only the groups in use. A host that cannot form a group names none, and neither does one that has stopped.

**Fix.** Each host with log servers or log stores records them under `cluster/log-locations/`, and the salvage asks all that were ever recorded. Those that only hosts of 0.5.0 have had are still found only in descriptors.

**Cost.** One PUT in the background at such a host's start, and one permanent object for each distinct setting.

**Test.** `discard_behind_a_lost_descriptor_finds_servers_that_only_other_hosts_have`, seen to fail without the fix.

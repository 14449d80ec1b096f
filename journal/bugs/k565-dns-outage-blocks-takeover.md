# K565: an outage of DNS blocked takeovers with log servers

**Found by** a test that followed others' bug reports. `wake --force` timed out while names did not resolve. A name whose first address was silent was never used.

**Cause.** The client resolved the name for each connection, and tried its addresses in turn.

**Fix.** It uses the store's resolver, which keeps the last answer, and its connector, which overlaps the attempts.

**Cost.** None. A host that has never resolved a server's name still needs DNS.

**Tests.** `keeps_an_address_through_a_failure_of_the_resolver_but_not_through_a_change`. The old client had no resolver to replace, so only the finder's script was seen to fail.

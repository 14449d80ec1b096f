# K564: exchanged addresses of log servers blocked a takeover

**Found by** a test that followed others' bug reports. Two servers had each other's addresses for 3 s. Any later loss of a host blocked its disks.

**Cause.** A connection never resolved its name again, so the host published each server under the other's URL. The proof compared an answer only with that URL's
incarnation. A client's six connections could also reach different servers, so that truncations missed the stream.

**Fix.** Answers are matched by incarnation, and the recoverer also asks its own servers if the published addresses do not suffice. A connection ends once its name lacks
its address, or a newer connection of the same client reaches another process.

**Cost.** One lookup for each server's name every 5 s, or up to one for each of its connections.

**Tests.** `finds_members_whose_addresses_were_exchanged`, `two_addresses_of_one_member_count_once`, `finds_members_at_the_addresses_in_the_settings_of_the_recoverer` and
`connections_follow_the_newest_one_to_another_server` were seen to fail. `keeps_an_address_through_a_failure_of_the_resolver_but_not_through_a_change` covers the lookups.

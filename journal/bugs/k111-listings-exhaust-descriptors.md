# Concurrent listings of hosts exhausted descriptors

Found by an independent test of the limits on API connections.

With 10 of 16 hosts silent, 120 concurrent `GET /v1/hosts` took all 1,024 descriptors of a host. Its connections to the
store failed, and it refused wakes. Each listing opened a connection to every peer, and no limit counts those.

Listings and placements now run one probe of a peer at a time. All callers that were waiting when it began share its
result. Joining a probe in flight was rejected: a listing could then miss a `cordon` that had already returned.

Cost: a listing or placement that finds a probe in flight waits for it and for the next, so up to 6 s for a silent peer
instead of 3 s.

Tests: `host_states::concurrent_listings_share_the_probes_of_a_silent_host`, and
`host_states::listing_does_not_use_a_probe_that_began_before_it` for the rejected design.

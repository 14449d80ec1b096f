# A peer client keeps an incomplete set of authorities (K365, open)

Suspected in a review of descriptor shortages, and confirmed with a script.

A host without `tls-ca` loads the system's authorities when it first contacts an https peer. The verifier only logs the files
that it cannot open, unless it loads no certificate at all. With one free descriptor it reads the bundle, but not the
certificate directory. `PeerClients::get_unbound_client` caches that client, so a peer whose authority is only in the
directory stays `unreachable`, with `UnknownIssuer`, after the shortage. A restart or an upgrade replaces the client.

With no free descriptor, creating the client fails and nothing is cached. A host with `tls-ca` holds its authorities in memory.
The store's client loads them again after a rejected certificate.

**Lead.** Drop a cached client after a rejected certificate, as the store's client does. Passing the system's certificates as
`loaded_tls_ca` would need a filter, since the system's verifier ignores those that it cannot parse. Neither was tried.

**Script.** `upgrade/peer_client_keeps_partial_authorities.py`. Its first version left one descriptor free only once, and a store
connection took it.

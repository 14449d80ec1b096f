# K317: an upgrade refused unchanged TLS files

An independent test of the fix of [K278](k278-upgrade-loads-refused-certificate.md) found it, with a `tls-ca` that has only the peers' authority. No release had it.

**Cause.** The successor assumed that the predecessor's certificate chains to the predecessor's `tls-ca`.

**Fix.** The predecessor says whether it does. Release 0.3.0 does not, and a handshake with it is the same whether its `tls-ca` has always had only the
peers' authority or was replaced by a wrong one. Its successor accepts both, so part of K278 is open.

**Turning TLS on.** Such an upgrade still refuses a `tls-ca` with only the peers' authority, on purpose. No certificate is in use yet, so nothing tells
that file from a wrong one, which would cut the host off from its peers. The refusal affects no guest, and its error names the remedy: add the host's own authority.

**Tests.** `leads/upgrade_refuses_unchanged_certificate.py`, also with `--released`, and `upgrade_that_turns_tls_on_needs_the_authority_of_its_own_certificate`.

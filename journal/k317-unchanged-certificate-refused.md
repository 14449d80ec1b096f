# K317: an upgrade refused unchanged TLS files

An independent test of the fix of [K278](k278-upgrade-loads-refused-certificate.md) found it, with a `tls-ca` that has only the peers' authority. No release had it.

**Cause.** The successor assumed that the predecessor's certificate chains to the predecessor's `tls-ca`.

**Fix.** The predecessor says whether it does. Release 0.3.0 does not, and a handshake with it is the same whether its `tls-ca` has always had only the
peers' authority or was replaced by a wrong one. Its successor accepts both, so part of K278 is open.

**Test.** `leads/upgrade_refuses_unchanged_certificate.py`, also with `--released`.

# K278: an upgrade loaded TLS files that the running host had refused

Found by an independent test of the operator's tools: with a certificate that was not valid yet, `upgrade` succeeded and no client could
connect. With a wrong `tls-ca`, the host could reach no peer.

**Cause.** A start only warns of a failed check, since suspended guests may be waiting. A successor did the same.

**Fix.** A successor applies the rule of a reload, and exits before any disk moves. Refusing every failed check would block the upgrades of
hosts to which a check does not apply, such as a single host with a private authority. A predecessor of 0.3.0 cannot report what it
uses, so the successor reads the chain from a TLS handshake with the inherited listener, and only if its own files fail a check.

**Open.** A handshake does not reveal the predecessor's `tls-ca`. The predecessor therefore says whether its certificate chains to it, but 0.3.0
does not, and its successor accepts a wrong `tls-ca` ([K317](k317-unchanged-certificate-refused.md)): `leads/upgrade_of_release_loads_refused_authority.py`.

**Early start.** An independent test of the fix of K317 found a second case. A host that started before its certificate's `notBefore` time kept saying that the certificate
does not chain, so its successor accepted a wrong `tls-ca` too. The result was stored once per load, and an error of the validity period counts as one of the issuer.
The predecessor now checks the files in use when the upgrade begins.

**Limits.** Both
certificates are checked against the successor's `advertise-url`: an upgrade to a name that neither covers only warns.

**Tests.** `leads/upgrade_loads_refused_certificate.py`, also with `--released` and `--private`, `leads/upgrade_loads_refused_authority.py`,
`leads/upgrade_loads_refused_authority_after_early_start.py` and `upgrade_refuses_a_wrong_authority_after_a_start_before_the_validity_period`.

# K347: the expiry of a certificate loaded a `tls-ca` that the host had refused

**Found by** an independent test of credential rotation. A host refused a wrong `tls-ca`, loaded it when its certificate expired, and kept it after
the renewal. It then listed a healthy peer as unreachable. An upgrade with an expired certificate accepted a wrong `tls-ca` too.

**Cause.** A verification ends at its first error, and checks the validity period first. `find_chain_problems` reported that error for the issuer too,
so the files in use seemed to fail the issuer check, which then did not apply to the new ones.

**Fix.** After an error about the validity period, the issuer is verified at the nearest end of that period. If another certificate of the chain is
invalid at that time, the issuer check still counts as failed.

**Tests.** `upgrade/expiry_admits_refused_authority.py` and `host_refuses_a_wrong_authority_outside_the_validity_period`.

**Open.** An independent test of the fix showed that limit with an intermediate authority that expires before the certificate, in a reload and in an upgrade:
`upgrade/expired_intermediate_admits_refused_authority.py`.

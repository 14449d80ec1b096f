# K770: a forced wake evicted a running holder whose certificate it refused

**Found by** an independent test with an expired certificate, and with one of a new authority. The wake succeeded without the guest's completed writes.

**Cause.** A failed TLS handshake counted as a host that does not answer.

**Fix.** Between hosts it is `peer_refused`, like a wrong token, so the holder keeps the disk while its heartbeats continue. `hosts` shows it as `incompatible`.

**Cost.** If another TLS server has a dead host's address, a forced wake waits for three missed heartbeats.

**Test.** `forced_wake_keeps_a_running_holder_whose_certificate_is_refused`. It fails on 0.5.0.

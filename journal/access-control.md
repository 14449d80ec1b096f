# Token scopes, clear text and reloads

One token could delete every disk, and Prometheus needed it. A host without TLS only warned. The choices below were
reasoned, not measured.

**Scopes in the token file**, not signed tokens or a table in the bucket: revocation is an edit of a file that hosts
already reload, and authorization works during a store outage. A line without a scope keeps every permission, so existing
files work. That makes a line with only `metrics`, as a template with an unset variable leaves, a guessable token with
every permission; such a line is refused.

A prefix alone could not fork a shared base. A second prefix would have allowed deleting the base, so `fork-from=` grants
only the fork of a snapshot. The first host authorizes a request and forwards it with its own token, which is why only
the scope `host` may send the forwarding header. New routes default to `admin`, and a test tries every route of the
OpenAPI document with every scope.

**Clear text is refused at start**, not per request. By the time a host refuses a request, its token has crossed the
network, and the host would have sent its own to its peers. It also refuses to call a peer at a clear-text URL.

**A new certificate is verified as a peer would**, with rustls. Requiring every check to pass would block rotation in
clusters that work, such as those where a host does not trust its own issuer. Checking only the dates misses a wrong name
or a missing intermediate. So a reload fails only a check that the files in use pass. At start a failed check is a
warning: exiting would leave suspended guests waiting.

Reloads used to be all or nothing. With the new checks, a certificate that is not valid yet would have blocked the
revocation of a token, so the two are now independent. That exposed a second bug: each new peer client read `--tls-ca`
from disk, bypassing the reload's validation.

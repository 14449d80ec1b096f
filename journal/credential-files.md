# One verdict on credential files

## Problem

Start, reload and upgrade each judged the token file and the TLS files differently. A line of `TOKEN SCOPE` that was cut
before its scope was valid, and meant `host`. Rules about line endings narrowed that, but depended on the tokens in use,
which a start does not have. The TLS checks applied only if the previous files had passed them. Each patch left a
remainder:

| Bug | Cause |
|---|---|
| K220 | A file cut inside its first token gave that fragment, or a tenant's token, the scope `host` |
| K346 | Running hosts refused a file that restarted hosts accepted, so they refused each other's tokens |
| K278, K347 | A wrong `tls-ca` was loaded when the previous one was unknown, or failed too because of an expiry |
| K277 | Whether a static key or the credentials file applied depended on the file's content at start |
| K365 | The system's authorities were read at a peer's first contact, and a partial read was kept |

The kind is a verdict that depends on history. The design is a function of the files alone.

## The token file

| Option | Result |
|---|---|
| Lines with a mandatory scope | `prefix=team-a.` cut to `prefix=team` is valid and wider |
| Lines with an end marker or checksum | Detects truncation, but is a private format that no secret store's template emits |
| TOML | A file cut between two tables is valid, and drops tokens, such as the hosts' next one |
| **A JSON array** | Chosen. No proper prefix is valid. It has no comments, so an entry may have a `comment` |
| Accept both formats for a release | Keeps K220 and all its rules |

A scope stays one string, with the syntax that error messages already used. Serde's messages quote unexpected input, which
here is a secret, so only those for syntax and for missing and duplicate fields are passed on. Parsing into a generic
value first would have avoided that, but silently takes the last of two `scope` fields. A second read before a reload
stays: a read during a write in place can splice two versions into valid JSON.

The conversion relies on 0.4.0 refusing the new file and keeping its tokens, so that the file can be converted in place
before the upgrade. 0.4.0 takes a file of one word for one token, so JSON without spaces would revoke every token.
`config convert` therefore prints it indented. Names come from scopes, because a comment may hold an old token and names
are logged.

## TLS

`tls-ca` is required, is all that a host trusts, and must verify the host's own chain and name. That refuses set-ups that
0.4.0 had been patched to allow (K300, K313, K317), such as a certificate that does not cover `advertise-url`. The peers'
clients get the certificates that were verified, and no longer read the file themselves.

Only the validity period can fail without a change of the files. A start warns about it, because suspended guests wait for
the host. The issuer is still verified, at a time within the period of every certificate of the chain; moving the time
only once was K347.

## Upgrades

The successor runs all checks before it connects to its predecessor, so this also holds when that is 0.4.0. The
predecessor only learns that its child has exited, so the successor leaves the cause in a file in the socket directory for
`wakedisk upgrade` to print. Running `config check` in `upgrade` instead would need the daemon's arguments and
environment from `/proc`, and would miss later failures such as a refused key.

The S3 keys that the store has accepted are still passed on (K284). They are a fallback, and decide no verdict.

## Rate limits

A forwarded request carries the hosts' token, so the holder did not know that a tenant had sent it. Capping on the receiving
host would apply the wrong host's defaults. The forwarding host adds a header instead, whose name lacks the prefix
`wakedisk-`: 0.4.0 refuses those, which would fail tenants' wakes during a rolling upgrade.

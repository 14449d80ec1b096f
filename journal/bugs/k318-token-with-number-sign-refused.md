# K318: a host refused the only token if it started with `#`

An independent test of upgrades found it: with the file `#TOKEN` and a line ending, which 0.3.0 documents, an upgrade failed and a restarted host
answered `forbidden`. No release had it.

**Cause and fix.** Those of [K300](k300-unterminated-token-refused.md): such a file may be the header of a truncated one.

**Limit.** A running host loads no new token that starts with `#`, and reports that ([K220](k220-truncated-token-file.md)). A restart loads it.

**Test.** `leads/upgrade_refuses_token_with_number_sign.py`, also with `--restart`.

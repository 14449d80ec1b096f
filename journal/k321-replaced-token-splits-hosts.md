# K321: a replaced token without a line ending splits the hosts

Open. An independent test of the fix of [K300](k300-unterminated-token-refused.md) found it. The only token of a file without a line ending
was replaced, and one of two hosts restarted. The running host accepted only the old token, and the restarted one only the new token.
A forced wake then lost the healthy holder's unflushed write. Release 0.3.0 does not have the bug.

**Cause.** In `crates/host/src/tokens.rs`, `reload_table` refuses a last token that may be truncated ([K220](k220-truncated-token-file.md)),
while `parse_initial_token_file` accepts it if no other has the scope `host`.

**Lead.** A reload and a start must agree about such a file, but a reload that accepts it would also accept a truncated one. Alternatively, a forced wake could
fail when the holder refuses the token, which shows that it runs.

**Test.** `upgrade/replaced_token_splits_hosts.py`. It passes with `--old`, which runs 0.3.0.

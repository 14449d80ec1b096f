# K321: a replaced token without a line ending splits the hosts

An independent test of the fix of [K300](k300-unterminated-token-refused.md) found it. The only token of a file without a line ending
was replaced, and one of two hosts restarted. The running host accepted only the old token, and the restarted one only the new token.
A forced wake then lost the healthy holder's unflushed write. Release 0.3.0 does not have the bug.

**Cause.** `reload_table` refused a last token that may be truncated ([K220](k220-truncated-token-file.md)),
while `parse_initial_token_file` accepted it if no other has the scope `host`.

**Fix.** A reload accepts a file of one token without a line ending, as a start does, unless the tokens in use suggest a truncation:

- One of them has another scope than `host`. No token of a tenant, old or new, is therefore promoted on a host that has tenants.
- The word is the start of one of them, or starts with `#`.
- It has fewer than 12 characters and fewer than each of them. The start of a new token could otherwise be guessed.

A predecessor also sends its tokens of other scopes, so that its successor applies the same rule.

**Cost.** A host with only tokens of the scope `host` cannot tell a rotation from a write in place that stopped inside a first token that is
new, after 12 characters or more. Until the file is complete, that word has the scope `host`, as after a start. Only the token's holders know it.

[K346](k346-refused-token-file-splits-hosts.md) is what remains.

**Tests.** `reload_and_start_agree_on_a_rotated_token_without_a_line_ending`, `reload_and_upgrade_refuse_a_word_that_suggests_a_truncation`,
`running_host_loads_a_rotated_token_without_a_line_ending` and `upgrade/replaced_token_splits_hosts.py`.

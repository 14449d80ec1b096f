# K300: a host refused the token of a one-word file without a line ending

An independent test of the fix of [K220](k220-truncated-token-file.md) found it, which caused it. Release 0.3.0 accepts such a file, as `printf` or a
mounted secret leaves it. After a restart or an upgrade, every request got `forbidden`. A peer's forced wake then sealed the healthy holder,
which lost unflushed writes and ignored `if_content_version`.

**Cause.** A start refused every last token that may be truncated, even the only one that hosts can use.

**Fix.** A start accepts that token if no other has the scope `host`. Part of K220 is therefore open again.

An upgrade fails if a start would refuse the last token (K282). That alone would now let it replace the tokens by the start of a truncated one.
So the predecessor sends its tokens of the scope `host`, and the successor applies the rule of a reload to them. Release 0.3.0 sends none, but
it has already loaded any valid file.

The exception for probes stays. During a rotation, peers send the second token of `OLD\nNEW`, and a host that refused their probes would lose its disks to a plain wake.

**Tests.** `upgrade/upgrade_disables_unterminated_token.py`, also with `--force` and `--condition`, `only_host_token_needs_no_line_ending_at_start`
and `only_token_without_a_line_ending_works_after_a_start_an_upgrade_and_a_restart`.

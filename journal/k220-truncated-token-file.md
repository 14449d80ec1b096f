# K220: a truncated token file widened a scope

Suspected by an independent test of the operator's tools, and reproduced by `api/truncated_token_file_widens_scope.py`.

**Cause.** Most prefixes of a valid token file are valid. A reload during a write in place, or after a writer had failed, gave
a token without its scope the scope `host`, and shortened prefixes and tokens. A first line such as `####` became the only token.

**Fix.** A reload refuses a last token that lacks a line ending or starts with `#`, unless it already has that scope. It also
reads a changed file again after 100 ms, since one read can mix two versions. A delay alone would not help after a failed write.

**At start.** The first fix left a host that starts accepting such a file: it equals a complete one that release 0.3.0 accepts, and a
refusal would leave suspended guests waiting. The host now starts, but refuses the last token and reports that until the file is complete.
Dropping the token would not do. It can be the hosts' only one, and a peer takes the disks of a host that confirms no attachment. So the
host still sends it, and accepts it for the three probes between hosts.

A line that ends in a comment, or in a scope without a prefix, needs no line ending: no valid continuation changes its entry.

**Cost.** Any other last line needs a line ending, also in a file of one word. A token that starts with `#` no longer works in a file.

**Limits.** A writer that overwrites without truncating first, and then stalls, can leave any content. A start reads the file once, so a
read that mixes two versions is in use until the first reload. A truncated file that is invalid still prevents a start.

**Tests.** `truncated_file_grants_nothing_that_the_complete_file_does_not`, `truncated_file_grants_nothing_at_start_that_the_complete_file_does_not`,
`read_that_mixes_two_versions_of_the_token_file_is_not_loaded`, `running_hosts_use_new_tokens_and_certificates`,
`host_keeps_its_guests_but_refuses_a_token_without_a_line_ending` and `api/truncated_token_file_widens_scope_at_start.py`.

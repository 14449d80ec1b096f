# K220: a truncated token file widened a scope

Suspected by an independent test of the operator's tools, and reproduced by `api/truncated_token_file_widens_scope.py`.

**Cause.** Most prefixes of a valid token file are valid. A reload during a write in place, or after a writer had failed, gave
a token without its scope the scope `host`, and shortened prefixes and tokens. A first line such as `####` became the only token.

**Fix.** A reload refuses a last token that lacks a line ending or starts with `#`, unless it already has that scope. It also
reads a changed file again after 100 ms, since one read can mix two versions. A delay alone would not help after a failed write.

**At start.** The first fix left a host that starts accepting such a file: it equals a complete one that release 0.3.0 accepts, and a
refusal would leave suspended guests waiting. The host now starts, but refuses the last token and reports that until the file is complete.
Dropping the token would not do. Peers may send it, and a peer takes the disks of a host that confirms no attachment. So the
host accepts it for the three probes between hosts. The only token of the scope `host` is never refused ([K300](k300-unterminated-token-refused.md)).

A line that ends in a comment, or in a scope without a prefix, needs no line ending: no valid continuation changes its entry.

**Cost.** Any other last line needs a line ending, unless it has the only token of the scope `host`. A running host loads no new token without one,
except in the rotation of a file of one token ([K321](k321-replaced-token-splits-hosts.md)).

**Open.** A host that starts gives the scope `host` to the last word of a truncated file if no earlier token has that scope. No fix is possible
while the files of 0.3.0 stay valid, since a start sees the same bytes in these two histories:

1. `printf %s SECRET` wrote a complete file. `SECRET` must have the scope `host`.
2. The writer of `SECRET prefix=team-a.\nOTHER host\n` failed after its first word. `SECRET` must not have it.

The same holds for the start of a longer token, and for a first line such as `####`. A copy of the previous tokens on the host's disk would
not help at a first start, nor tell a truncation from a rotation while the host was stopped. `api/truncated_first_token_becomes_host_token.py` shows it.

**Limits.** A writer that overwrites without truncating first, and then stalls, can leave any content. A start reads the file once, so a
read that mixes two versions is in use until the first reload. A truncated file that is invalid still prevents a start.

**Tests.** `truncated_file_grants_nothing_that_the_complete_file_does_not`, `truncated_file_grants_nothing_new_at_start_except_to_its_only_host_token`,
`read_that_mixes_two_versions_of_the_token_file_is_not_loaded`, `running_hosts_use_new_tokens_and_certificates`,
`host_keeps_its_guests_but_refuses_a_token_without_a_line_ending` and `api/truncated_token_file_widens_scope_at_start.py`.

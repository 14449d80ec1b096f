# K220: a truncated token file widened a scope

Suspected by an independent test of the operator's tools, and reproduced by `api/truncated_token_file_widens_scope.py`.

**Cause.** Most prefixes of a valid token file are valid. A reload during a write in place, or after a writer had failed, gave
a token without its scope the scope `host`, and shortened prefixes and tokens. A first line such as `####` became the only token.

**Fix.** A reload refuses a last token that lacks a line ending or starts with `#`, unless it already has that scope. It also
reads a changed file again after 100 ms, since one read can mix two versions. A delay alone would not help after a failed write.

**Cost.** To add or change the last token of a running host, the file must end with a line ending.

**Limits.** A host that starts still accepts such a file: it equals a complete one that release 0.3.0 accepts, and a refusal
would leave suspended guests waiting. A writer that overwrites without truncating first, and then stalls, can leave any content.
`api/truncated_token_file_widens_scope_at_start.py` shows the first limit.

**Tests.** `truncated_file_grants_nothing_that_the_complete_file_does_not`, `read_that_mixes_two_versions_of_the_token_file_is_not_loaded`
and `running_hosts_use_new_tokens_and_certificates`.

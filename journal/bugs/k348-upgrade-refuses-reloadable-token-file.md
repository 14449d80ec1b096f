# K348: an upgrade refused a token file that a reload accepts

**Found by** an independent test of token rotation. A host started with two host tokens, the last without a line ending. The file was replaced by that
token alone, and an upgrade before the next reload failed. No release had it.

**Cause.** The predecessor sent its incomplete host token among the tokens of other scopes, so the successor saw no rotation of host tokens.

**Fix.** The predecessor names that token in `incomplete_host_token`.

**Rejected.** Sending it among the host tokens would make an upgrade accept a truncated file that ends in it, which a reload refuses.

**Tests.** `upgrade/upgrade_refuses_token_file_that_reload_accepts.py` and `reload_and_start_agree_on_a_rotated_token_without_a_line_ending`.

# K833: changes had no audit line while standard error was blocked or failing

**Found by** an independent comparison of the manuals: one page promised a line for every change, and another that the log drops messages beyond 8 MiB.

**Cause.** Audit lines shared that bound with all other messages, and a failed write dropped its line.

**Fix.** Only audit lines are queued beyond 8 MiB, and their writes are repeated. From 12 MiB on, the host refuses audited requests with `host_unavailable`, and room up to 48 MiB remains
for those that are running. Guests, reads and forwarded requests continue, so any other host can still manage its disks. Waiting for the output instead would have stalled the threads that also commit.

A pipe without a reader can never take a line, so it drops them as before. So does the end of the process.

**Cost.** One lock for each audited request.

**Tests.** `host_with_a_blocked_log_refuses_changes_instead_of_dropping_their_audit_lines`, seen to fail on the earlier binary, and `repeats_only_audit_lines_while_the_output_fails`.

# K606: only a sleep reported an attachment's totals

**Found by** an independent test of tenants, with `wake --force --if-content-version`.

**Cause.** The report was the last step of a successful sleep. So a takeover, a failed sleep or suspension, and a refused or cancelled resumption had none either. A postponed resumption, a failed hand-over
and a crash also dropped all that the attachment had counted.

**Fix.** Each end calls `report_totals`, which logs `attachment has ended` once for an attachment. `sleep?attachment=` returns the totals whoever holds the disk now. The write journal has the
totals from each opening and detachment, and every 10 s in between.

An independent test of this fix got the totals of one disk's attachment through another disk's name. They are now kept by both.

**Cost.** One timer for each awake disk, and a write to the journal's header when its totals have changed.

**Remainder.** The totals end with their host or its write journal. A crash between the report and the journal's removal adds a second line with `is_partial` and the same attachment id.

**Tests.** `holder_reports_the_requests_of_an_attachment_however_it_ends` failed before the fix, at its first case. The end of `io_totals_survive_a_stop_and_an_upgrade_and_are_partial_after_a_crash` now expects the
earlier totals.

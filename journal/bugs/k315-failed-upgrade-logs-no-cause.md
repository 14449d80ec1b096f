# K315: a failed upgrade of 0.3.0 logged no cause

Found by an independent test of upgrades: `upgrade` referred to the log, which had the cause of none of 20 failures.

**Cause.** The successor closed the control connection while it returned the error, and 0.3.0 killed it before it had printed that.

**Fix.** Until the transfer begins, only the process's exit closes the connection.

**Test.** `leads/failed_upgrade_logs_no_cause.py`.

# K525: `backup run` never returned

**Found by** an independent test of backups. A job that failed after 45 s was repeated without end.

**Cause.** The answer at 45 s dropped the job's result.

**Fix.** The host keeps it for the repetition of the request. A job without a result for 5 minutes counts as failed, in a verification too.

**Cost.** None.

**Test.** `a_pass_and_a_verification_end_if_a_job_fails_late`, `a_job_that_never_ends_is_reported`. Seen to fail with the fix disabled.

# K512: one host shortened the retention

**Found by** an independent follow-up of earlier testers' leads. A host with `backup-keep=1s` deleted points that had a year.

**Cause.** Each job used its own host's settings.

**Fix.** The retention is stored. Hosts add their rules to it, and only `backup accept retention` removes any.

**Cost.** One GET per job. Shortening the retention needs a command.

**Test.** `a_shorter_retention_applies_only_once_it_is_accepted`. Seen to fail with the fix disabled.

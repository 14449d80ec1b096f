# K535: at a full quota, the fork of a replaced snapshot succeeded with the old content

**Found by** an independent test of the lifecycle.

**Cause.** A refusal by the quota was treated like a source that is gone, for which only names can be compared.

**Fix.** The request reads the source, and compares ids as it does with room in the quota.

**Cost.** One GET for each fork that a quota refuses.

**Test.** `full_quota_accepts_only_the_repetition_of_the_same_fork`, seen to fail without the fix.

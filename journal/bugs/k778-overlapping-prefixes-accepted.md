# K778: a token with `prefix=team-1` could export and purge the disks of `prefix=team-10`

**Found by** an independent test of the operator's tools. The manual only advised a separator.

**Cause.** Overlapping prefixes were refused only between two tenants.

**Fix.** A token file is refused if a `prefix=` or `fork-from=` ends within a word of another token's prefix. Nesting at a separator, as of `org.` and `org.team.`, stays valid.

**Cost.** Such a file must be corrected before the upgrade.

**Tests.** Two cases of `errors_name_the_cause_but_not_the_token`, which was seen to fail without the fix, and `accepts_prefixes_that_nest_at_a_separator`.

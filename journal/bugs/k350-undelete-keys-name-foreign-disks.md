# K350: store errors show other tenants' disk names in `undeletes/` keys

Fixed. An independent test of token scopes found it. While the store failed a request under `undeletes/`, which every create lists,
`GET /v1/host` quoted the key to a `prefix=` token, with another tenant's disk name.

**Cause.** Redaction has a list of the kinds of key that name a disk. `undeletes/` was added to the layout, but not to that list.

**Fix.** The list has it, and a test applies the redaction to every row of the key table in `docs/internals/formats.md`. A new kind fails that test
until it is redacted or declared to concern hosts only, as `cordons/`, `hosts/`, `logs/`, `probes/` and `takeovers/` do. Redacting every word
with a slash was rejected, since it would also remove the URLs and paths that errors need.

**Test.** `redacts_every_documented_key_of_a_disk`, and `api/store_error_names_foreign_disk.py`.

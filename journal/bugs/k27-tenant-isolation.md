# A tenant reached other tenants' imports, exports and forks

Found by an independent test of the API. With a `prefix=` token, one tenant wrote into another's running import, ended
its export, and deleted the pin of its fork, which read EIO after the parent was purged.

## Cause

Ids were treated as secrets. The import routes checked no scope. An export id has a head key and a pin key: the scope
was checked on the first, and the second was deleted or written. A pin that was absent counted as an export's, although
a fork's PUT could be in flight. And the ids were not secret: `GET /v1/host` showed every token the key of a failing
store request.

## Fix

- An import keeps its disk's name, and each route checks it.
- An export id is valid only if the head that it names has the pin's disk id. Only a pin that was read as an export's is
  renewed or deleted, so a renewal no longer revives an expired export.
- A review of the other routes found one more case: an export id followed an undelete to a name outside the prefix. The
  current name is now checked too.
- Keys of other disks are removed from the diagnostics that a `prefix=` token receives. This works on the response's
  text, because a forwarded request reaches its holder with a host's token.

It costs one more GET of a head for each export request of a `prefix=` token, and one for each end of an export.

## Tests

`tenants::*` in `tools/sim/tests/daemon`; all four failed before.

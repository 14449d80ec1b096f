# K522: a rebuilt source's `destroy` was ignored

**Found by** an independent test of backups. The new tenant's disks stayed readable in the target.

**Cause.** Tenants were reused by name, but followed by id.

**Fix.** The disks of such a tenant are behind, and not copied, until `backup accept tenant` makes the target follow it.

**Cost.** That command, once per tenant after a rebuild.

**Test.** `follows_the_tenant_of_a_rebuilt_source_once_that_is_accepted`. Seen to fail with the fix disabled.

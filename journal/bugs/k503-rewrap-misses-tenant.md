# K503: `rewrap` succeeded without a tenant

**Found by** an independent test of tenants. A tenant's record landed after the rewrap, or MinIO did not list its name. It kept the retired
master key.

**Cause.** A record alone made a tenant usable, and listings dropped keys that did not parse.

**Fix.** A creation writes a pending marker first, and finishes it after it has checked the master key. A pending tenant takes no disk, and
a rewrap makes its creation check again. New names cannot have the suffixes that stores omit, and a rewrap or a move finds
an existing `__XLDIR__` among the markers' directories. `tenant list` still omits it on MinIO.

**Cost.** One more PUT for a creation.

**Test.** `tenant_whose_record_lands_after_a_rewrap_takes_no_disk_until_its_creation_is_repeated` and
`creation_whose_marker_lands_after_a_rewrap_has_the_new_master_key`. Each failed with its rule disabled.

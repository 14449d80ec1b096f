# K442: a disabled tenant failed every `backup run`

**Found by** a review of bugs that had been closed by rewording the documents. Its changed disks stayed behind, so the exit status and the lag alert hid every other failure.

**Cause.** `disable` forbids every read, and the backup copies plaintext. It cannot have those changes without breaking that promise.

**Fix.** Such disks are neither current nor behind. They have their own count, warning and metric, and are copied once the tenant is enabled.

**Cost.** While a tenant is disabled, its last changes exist only at the source, and the lag does not cover them.

**Test.** `changed_disks_of_a_disabled_tenant_are_counted_apart_and_copied_later`. Seen to fail with the fix disabled.

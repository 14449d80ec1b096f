# K442: a disabled tenant failed every `backup run`

**Found by** a review of bugs that had been closed by rewording the documents. Its changed disks stayed behind, so the exit status and the lag alert hid every other failure.

**Cause.** `disable` forbids every read, and the backup copies plaintext. It cannot have those changes without breaking that promise.

**Fix.** Such disks are neither current nor behind. They have their own count, warning and metric, and are copied once the tenant is enabled.

**Cost.** While a tenant is disabled, its last changes exist only at the source, and the lag does not cover them.

**Test.** `changed_disks_of_a_disabled_tenant_are_counted_apart_and_copied_later`. Seen to fail with the fix disabled.

## No fix copies those changes

Take a flush that completes just before `disable`, while the target is stopped or cut off. Once `disable` has returned, no host may read that flush, and a backup needs it read. Each way out gives up a promise:

| Option | Breaks |
|---|---|
| `disable` waits for every target | It is the emergency stop, and must work within 30 s while a target is down. The source does not even know its targets |
| A token with the scope `backup` may still read | Hosts would keep using the keys, and that token would read a disabled tenant's plaintext |
| The target copies ciphertext | Only the source's key store can read it, and the backup exists for its loss. A copy of those keys would outlast `destroy` |

So the product detects the case: each pass has a warning, and `backup_disabled_disks` has the alert `WakediskBackupLacksDisabledDisks`. The changes stay intact at the source.

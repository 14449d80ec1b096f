# K960: with `tls://` log servers, an invalid TLS file still kept a daemon with guests from starting

**Found by** an independent test of the fix of K880.

**Cause.** The placeholder for the files had no authorities, and a `tls://` URL without authorities is an error of the settings.

**Fix.** It has an empty set of them, so each handshake fails until the files are reloaded.

**Test.** `missing_files_yield_credentials_only_for_waiting_guests_and_keep_tls_on` now checks that. Only the finder's script was seen to fail without the fix.

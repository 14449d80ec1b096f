# K156: a damaged `purged-ID` head could not be purged

An independent test of the fix for K131 found it. `delete --purge --damaged` failed for the redirect that an earlier purge created.

**Cause.** `retain_pin` always created its redirect as incarnation 0 of `purged-ID`, which was the damaged key.

**Fix.** It skips the incarnations that are being purged or have a replacement tombstone.

**Tests.** `fencing/damaged_pin_redirect_cannot_be_purged.py`, and `damaged_redirect_of_a_retained_pin_can_be_purged`.

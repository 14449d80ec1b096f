# K540: after a crash, a daemon acknowledged a flush that was corrupted in transit

**Found by** an independent test of the promises, on a store that echoes a checksum without verifying it.

**Cause.** A start after a crash took the store's `Capabilities` from a file beside the journals, and skipped the check. The check also configures the
client: whether an echo is a proof, the form of `If-Match` ([K542](k542-crash-forgets-unquoted-etag.md)) and the proofs to demand
([K541](k541-crash-lowers-response-proofs.md)). None of the three was in the file.

**Fix.** The skip and the file are gone. Every start runs the check, and one with guests repeats it while the store is unreachable. Saving the check's
whole result would have kept the six round trips, but also the kind: a store that has changed since, or a field that a later change forgets.

**Another instance.** The check distrusted the echo only if its one PUT with a wrong checksum was echoed, so one empty 200 of a proxy made it trust such a
store. The echo now counts only if that PUT was refused.

**Cost.** Six round trips to the store after a crash. `bench crash --disks 100 --think-time 20ms` on the standard store, three alternating runs on 32 idle cores, the slowest guest's
pause in ms: 1,860 (1,830–1,898) before and 2,710 (2,642–2,837) after; with log servers 1,514 (1,386–1,551) and 2,420 (2,376–2,496).

**Tests.** `guest_continues_after_a_crash_only_once_the_store_has_passed_its_check` and `echo_proves_a_write_only_if_the_store_has_refused_a_wrong_checksum`.
Both were seen to fail without the fix. The store contract got no crash for each variant, since no start differs from another any more.

# K813: `wake --on auto --discard-unflushed` fails whenever it selects a host of 0.5.0

Open. An independent test of the fix of K771 found it: 7 of 12 wakes failed beside one such host. The example control plane sends that request for every wake.

**Cause.** The forwarding route sends the new field to 0.5.0, which denies unknown fields, although its plain wake has that meaning.

**Test.** `tests/reproductions/k813_automatic_wake_fails_beside_previous_release.py`.

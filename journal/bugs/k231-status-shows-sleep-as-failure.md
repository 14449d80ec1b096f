# K231: `status` showed an ordinary sleep as a failure

An independent test of the clients saw `state: awake` with `failure: "disk d was put to sleep"` in 9 of 156 concurrent commands.

**Cause.** `failure` was the reason for which the disk refuses new requests, and it refuses them during its release.

**Fix.** `failure` has only the reason for a loss.

**Test.** `status_shows_no_failure_during_a_sleep`.

# K811 and K813: a wake that is forwarded to a host of 0.5.0

**Found by** an independent test of the fix of K771.

**Symptom.** A plain `wake --on HOST` still ended the guest of a restarting daemon if HOST ran 0.5.0. With `--discard-unflushed`, it failed with "unknown field".

**Cause.** The forwarding host sent the body unchanged. Release 0.5.0 refuses the field, and behaves as if it were always set.

**Fix.** For such a host, the forwarding host removes the field, or reads the head and refuses a plain wake itself. That check and the wake are not
atomic, and a request that is sent directly to a host of 0.5.0 still ends the guest.

**Cost.** One read of the head for each plain wake that is forwarded to 0.5.0.

**Test.** None in Rust. Release 0.5.0 is recognized by its version, which this build still had when the fix was made.

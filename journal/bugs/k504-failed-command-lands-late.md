# K504: a failed command landed after its reversal

**Found by** an independent test of documented caveats. The delayed PUT of a `rewrap`, `enable` or `disable` took effect after the opposite
command had succeeded. So did that of `master-key`.

**Cause.** A command wrote nothing if the object had the requested content, so the late PUT's `If-Match` still held.

**Fix.** Every command writes a new nonce. A rewrap writes each record once for each `rewrap_id`, so that a repetition still skips finished
ones.

**Cost.** PUTs where there were none. The first rewrap to the same master key writes every record.

**Test.** `failed_change_of_state_does_not_land_after_its_reversal` and `failed_rewrap_does_not_land_after_its_reversal`. They failed
without the nonce, and the second also without `rewrap_id`.

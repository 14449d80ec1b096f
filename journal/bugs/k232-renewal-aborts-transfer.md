# K232: one failed renewal aborted a transfer

An independent test of the clients suspected it from the code: a reset connection of a renewal ended an export or import whose
batches were succeeding.

**Cause.** Only `timeout` counted as transient.

**Fix.** `host_unreachable` does too. The next renewal follows in 20 s, and the batches fail by themselves if the host is gone.

**Test.** `transfer_outlasts_only_transient_errors_of_its_renewals`.

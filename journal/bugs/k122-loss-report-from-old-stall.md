# K122: `accept-checkpoint` reported a loss for an intact log

**Found by** a test of a lead from reading the fixes of [K33](k33-discard-of-intact-log.md) and [K54](k54-stalled-takeovers.md): a stall
outlasts its fault until the requests in flight time out. The test fails all log stores in 24 ways (three faults, all requests or
only reads of records, 27 to 400 s), ends the fault, and runs the command at once.

**Refuted.** `--discard-flushes` lost nothing in any of the 24 cases: its last replay is a new takeover without the old stall.

**Confirmed.** Without the flag, the command reported 40 of 40 flushes as lost in 21 cases. It returned the old stall.

**Fix.** Before it reports a loss for a `Sealing` log, the command runs a second takeover, which ends at its first stall.

A first version waited for it for only 10 s, and then reported the old stall. An independent test showed that with throttled uploads.
The command now waits for the result. With stalled reads of records that took 35 s, so the second takeover also ends once a read has
stalled at every log store.

**Cost.** The report waits for the new stall: under 30 s in the test of persistent faults. If the second takeover neither ends nor stalls
before the request's deadline, the command fails with `timeout`, and the takeover continues.

**Tests.** `reports_no_loss_for_a_log_whose_fault_has_ended` fails without the fix; `discard_keeps_a_log_whose_fault_has_ended` passed before.
`reports_no_loss_while_the_new_takeover_is_slow` and `leads/slow_retry_reports_intact_log_as_lost.py` fail with the first version.

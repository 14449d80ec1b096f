# K186: one SIGINT to each process aborted the successor's stop

**Found by** an independent test of [K181's fix](k181-upgrade-under-entrypoint-script.md), which signalled both processes as `killall -INT` does.
The successor exited with status 1, and once lost a completed write.

**Cause.** The forwarded SIGINT was its second signal.

**Fix.** A replaced process forwards every stop signal except SIGTERM as SIGPWR, which 0.3.0 also handles. After a hand-over, the first SIGINT or SIGQUIT
that follows SIGPWR does not abort a stop. A waiting process that itself gets a second signal kills its successors.

Rejected: forwarding it as SIGTERM, which fails if the direct SIGINT arrives later, and ignoring signals for some time, which fails under load.

**Limit.** A successor of 0.3.0 still aborts if its own SIGINT arrives after the forwarded signal.

**Tests.** `sigint_aborts_a_stop_only_if_one_process_receives_two` and `upgrade/forwarded_sigint_aborts_stop.py`.

# K137: the campaign could not see a host that hangs when it forwards

Found by a review of the checks.

**Cause.** After the faults, operators used only their own host, to avoid the timeouts of destroyed machines. Before that
change they repeated each request on a random host, which would have hidden one host's hang too.

**Fix.** They use every machine whose relay accepts a connection, which does not depend on its host. After a timeout they
repeat the request on the same host, so a hang exceeds the 90 s within which they must finish.

**Test.** `operators_leave_out_a_dead_machine_but_no_silent_host` covers the choice. No campaign ran with a planted hang.

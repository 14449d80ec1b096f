# An upgrade reset a slow NBD handshake

Found by a review of the documented caveats.

Only a transmitting connection moved to the successor. A handshake got 1 s to finish, for which the disk's guest waited.

**Fix.** The handshake keeps its partial input and output in a value that moves too. The last reply is sent by the
transmission phase, so no cancellation falls between taking the export's lock and that phase.

A predecessor of 0.3.0 still resets the handshake. A vhost-user connection has none: it waits only while another VMM
has the export.

**Test.** `continues_a_handshake_at_each_stage`.

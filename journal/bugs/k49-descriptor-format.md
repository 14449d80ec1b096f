# K49: a forced wake ended every guest of a 0.2.0 host

Independent tests of takeover and of upgrades forced one disk off a healthy 0.2.0 host. All its other guests got I/O
errors.

**Cause.** The claim rewrote the host's descriptor in format 3. The host could not read which attachment was evicted,
and assumed all.

**Fix.** The descriptor of a 0.2.0 host stays in format 2. Format 3 only adds fields, which that release skips. The host
then moves its other disks to a new log while the recoverer waits for the lease.

**Test.** `takeover_keeps_the_descriptor_readable_for_a_host_of_release_0_2_0`.

**Second attempt.** An independent review ran that host with `--no-lease`, so the recoverer swapped the heads at once, to a format
that the host cannot read. A takeover of a 0.2.0 host now waits at least for the default lease, 2.75 s. A host that is paused for
longer still loses its guests. The test is `host_of_release_0_2_0_without_a_lease_gets_time_to_move_its_disks`.

# K353: `--request-deadline` does not apply to a guest that an upgrade has paused

Open. An independent test of upgrades found it. A store outage began while `wakedisk upgrade` moved disks. With a deadline of 2 s, their
flushes waited for the whole outage of 22 s, and then succeeded. No data was lost.

**Cause.** `move_export` stops reading the guest's socket, and then waits for `hand_over_disk` without a
limit. The deadline starts only when a request has been read.

**Lead.** The wait cannot simply time out: the head's swap may still land, so the old process may not resume writing. It would have to read the
socket and fail each request while it waits, for NBD and vhost-user, and then detach again. That was not attempted.

**Test.** `upgrade/upgrade_suspends_request_deadline.py`.

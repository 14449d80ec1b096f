# K607: a guest that waited for its resumption was in no metric, alert or status

**Found by** an independent test of alerts. A restart without a tenant's key resolved every alert, although the guest stalled only from then on.

**Cause.** Every report was computed from the awake disks.

**Fix.** `waiting_guests` counts the journals that wait, and `WakediskGuestsWaiting` fires after a minute. `hosts` has their number and the first cause, and `status` has the disk's cause on every host.
The journal of another store now waits like any other, until a drain. The host stays `healthy`, since one tenant's key says nothing about further wakes.

**Cost.** A `status` of a disk without an export whose guest may run lists the hosts, at most every 2 s, and asks the restarted one.

**Test.** `metric_hosts_and_status_show_a_waiting_guest_until_it_continues`. It fails without the fix.

# K941: after an upgrade, exports without a guest held the whole budget of descriptors

**Found by** an independent test of the fix of [K620](k620-descriptor-exhaustion.md). Release 0.5.0 had 450 awake disks at a limit of 1,024. After an upgrade in place, 11 to 13 of 100 guests that reconnected hung, with 43% of the
descriptors free, and without a warning.

**Cause.** Each adopted export reserved a connection until three quarters of the limit were taken, whether or not it had a guest.

**Fix.** The budget counts planned and open descriptors separately. Wakes are admitted by the plan. An export's first connection needs only room among the open ones, and so does any other descriptor once the plan exceeds half of the limit.
A client that has to wait is logged. All 100 guests connected in one run of the finder's script.

**Cost.** A lock replaces an atomic counter.

**Test.** `resumes_disks_that_need_most_of_the_descriptor_limit` now connects guests. It takes 4.5 s, and with the previous binary had not ended after 20.

# K566: a full member kept its host from replacing its group

**Found by** an independent test of log servers. After another zone's restart, the host sent up to 10,619 `Open` requests in 15 s, and kept the group with the restarted member.

**Cause.** A member that failed to open the next stream stayed a member, so every attempt had it, and each failure woke the next.

**Fix.** Such a member has failed, which retires a group that is left without a quorum. A member that answers gets 10 s for the request instead of 1 s, since it waits behind
appends, and a slow link would otherwise cost the whole group. `hosts` shows a member's error.

**Cost.** The same case sends 7 requests. A full server leaves the group although the host's stream there has room.

**Tests.** `member_that_opens_no_stream_has_failed` and `member_that_opens_streams_slowly_stays`. Both were seen to fail.

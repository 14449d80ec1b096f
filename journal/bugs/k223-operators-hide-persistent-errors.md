# K223: the campaign's operators hid a host's persistent error

Found by a review of [K137](k137-operators-avoid-forwarding.md).

**Cause.** After the faults, only a timeout was repeated on the same host. After `store`, `conflict`, `fenced`, `held_elsewhere` or
`host_unavailable`, another host completed the request. Before K137, such a host would have blocked its own operators.

**Fix.** Every failed request is repeated on the same host. After `host_unavailable` it goes to the operator's own host, since
others may be shutting down.

**Test.** `operators_repeat_a_failed_request_on_the_same_host_after_the_faults`. No campaign ran with a planted error.

# K74, K82 and K83: one edit of a head took effect twice

Independent tests of races found it. The response to the swap of a `snapshot create`, `resize` or `label` was lost, and
another host undid the change. The first host then applied it again: a deleted snapshot returned with later content (K74),
a restored disk grew (K83), and a fork that met the snapshot's id with another size aborted its host (K82).

**Cause.** An edit recognized its own swap only by its effect on the head, which a later request can remove.

**Fix.** A conflict now says whether the attempted version may have been written: the head is at least two versions further,
and the PUT was sent again or its refusal took over 1 s. If the effect is then absent, these three edits fail with `conflict`
instead of repeating it, on a sleeping disk and after a re-attachment. A fork compares the size and generation of the
snapshot that it confirms, since a host of 0.3.0 can still reuse an id.

**Rejected.** Failing after every conflict that skips a version would refuse concurrent requests without any fault. A nonce
in the head for each kind of edit needs a new format, and the next edit of that kind overwrites it.

**Cost.** A request whose swap did not land can get that `conflict` too. A proxy that itself sends a PUT twice, and a
reversal within the same second, are not detected.

**Tests.** `resize_is_not_repeated_after_a_restore`, `label_change_is_not_repeated_after_its_reversal`,
`deleted_snapshot_is_not_created_again` and `fork_refuses_a_snapshot_whose_id_has_another_size`.

# K328: a host was taken over after 2 s during an upgrade

**Open. Found by** an independent check of recorded histories. While `wakedisk upgrade` ran, the store failed the host's heartbeats. Its peers
took it over after 2 s instead of 10 s, or of 60 s under throttling. With all its requests failing for 5 s, a wake without `--force` took the
disk, which ended the guest and lost its unflushed write. Release 0.3.0 also takes such a host over early.

**Cause**, from reading. The successor refuses probes for its predecessor's log in `routes/binding.rs`, and `peers.rs` counts that refusal as
no answer. A lead is to count `is_upgrade_refusal` as an answer, as `placement.rs` does.

**Test.** `history/throttled_upgrade_is_taken_over.py` is an expected failure.

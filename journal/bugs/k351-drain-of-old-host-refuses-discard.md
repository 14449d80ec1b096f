# K351: `drain HOST --discard-unflushed` fails for a host of 0.3.0

Open. An independent test of mixed fleets found it by following the upgrade steps. The command fails with `unknown query parameter`, and
drains nothing.

**Cause.** The upgraded host forwards the parameter, which 0.3.0 refuses.

**Failed attempt.** After that refusal, the upgraded host sent the drain without the parameter. That alone is not enough: the drain of 0.3.0 skips
a disk that a takeover has already released, so a snapshot of it would still fail with `unflushed_writes`. The upgraded host therefore ended those
attachments itself. This replaced a clear error with a false success ([K378](k378-drain-of-old-host-succeeds-falsely.md)) and with discarded
writes ([K379](k379-undone-drain-of-old-host-discards.md)), and was reverted.

**Workaround.** Drain without the flag, then `sleep --discard-unflushed` each remaining disk through an upgraded host.

**Test.** `upgrade/drain_of_old_host_refuses_discard_flag.py`.

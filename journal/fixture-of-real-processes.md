# A fixture that the processes of 0.5.0 wrote

`format-5` has a key store and the blocks of three log servers, but the engine wrote it in memory. It has no backup catalog, and no test opened a log
server's real directory. A released fixture is never changed, and the engine's tests cannot run a backup.

So `release-0.5.0.tar.zst` is a second fixture, written by the release's binary: a source and a target with a tenant, a rotated key, a fork, four passes, a
deleted and a purged disk, and a killed host. It is an archive because each server's file has 64 MiB, nearly all zeros. The expected digests come from the data
that the generator wrote, not from what the release read back.

Without the log servers' directories the test fails, so the last flushes are only there. The servers get other ports in each run, which the takeover accepts.

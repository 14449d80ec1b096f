# The scripts of fixed bugs

## Problem

Each bug had been shown with a Python script on real processes. 340 scripts of fixed bugs remained, on 16 harnesses. A run took
about 25 minutes, so CI ran none, and each redesign broke some of their set-ups unnoticed.

| Option | Result |
|---|---|
| Run them in CI | Almost three hours of waiting in sum, mostly for timeouts, and many depend on timing |
| Keep them without running them | 17 of 340 no longer worked after one release |
| **Run them once more, port the bugs without a Rust test, and delete them** | Nine new tests, of under 2 s each |

The last commit with the scripts is 0b827e15. A path such as `leads/NAME.py` in this journal is below its `tests/reproductions`:

```sh
git show 0b827e15:tests/reproductions/manifest.txt    # each bug's scripts
```

## The last run

It used a release build of 3919113c, and 0.4.0 as the earlier release, on a busy machine. 323 scripts passed unchanged. Of the other 17,
one needs hosts of 0.2.0 (K71), and 16 passed after a change of their set-up:

| Cause | Bugs | Change |
|---|---|---|
| A bucket in which this release starts first refuses 0.4.0 | K18, K102, K378, K379 | The older host starts first |
| A host that answers probes is not taken over | K62, K312 | The host pauses too |
| Listings read indexes, a head's size is a multiple of 61, and silent log stores allow no abandonment | K140 (two), K273 | The proxy corrupts an index, and a header is damaged |
| The fix needs `finalize` | K294 | The script runs it |
| The first PUT of a head is a reservation | K226 | The response to the commit is lost |
| A discard extends the API's timeout to 130 s | K141 | The client waits for 200 s |
| The snapshots ended before the guest's write | K162 | 180 instead of 60 |
| Cold reads no longer use up the descriptors | K363 | The script does not require it, so only the Rust tests have that shortage |
| The socket directory has a subdirectory; 0.1.0 is not built | K56; K57 | It is deleted too; 0.4.0 replaces it |

Two features can remove a script's trigger without an error: guests survive a SIGKILL of the daemon, and a disk whose client has flushed
and disconnected needs no log. The second hid the trigger of K140, whose script dropped its clients. So the 112 scripts that kill or pause
a process ran again, with the journals deleted at each SIGKILL and with dropped clients kept connected. Only that of K22 failed.

**[K22](bugs/k22-concurrent-takeovers-exceed-memory-limit.md) exceeds its bound in some runs.** With `--memory-limit=64M`, the takeover of a log of
350 MiB of small records may grow the RSS by 137 MiB:

| Build | Growth of the peak RSS, MiB |
|---|---|
| 0.4.0 | 113, 115, 117, 125 |
| 3919113c | 129, 132, 133, 134, **138, 142** |
| 3919113c with `MIMALLOC_PURGE_DELAY=10` | 130, 130, 136 |
| 0.4.0 and 3919113c with `MIMALLOC_PURGE_DELAY=0` | 109, 110; 128, 130 |

I suspected the [longer purge delay](sequential-write.md), which the last two rows rule out. The first pass takes 90 to 104 MiB in both builds,
so the difference arises in later passes. Its cause was not found.

## The ported bugs

Each bug's file was compared with the Rust tests. Most tests that seemed to be missing had been renamed, or replaced together with a
design. K49, K117, K378 and K379 concerned only hosts that no longer run beside this release.

| Bugs | Tests | Seen to fail |
|---|---|---|
| K311, K312, K325, K373 | `deletion_progress.rs` | On 0.4.0 |
| K374 | `outage_that_answers_heartbeats_with_conflicts_seals_nobody` | On 0.4.0 |
| K284 | `successor_uses_the_previous_keys_for_requests_that_the_new_ones_may_not_make` | Without the inherited keys |
| K315 | `successor_that_fails_after_connecting_has_time_to_log_its_error` | With a `FAILED_START_TIMEOUT` of 0 |
| K307, K308 | `truncation_and_a_stop_do_not_wait_for_the_marker_of_the_log`, `truncation_continues_in_the_same_log_after_its_marker_is_rewritten` | No: their cause was a change that was reverted |

The first test for K315 passed without the fix, since its successor failed before it connected.

## The scripts of open bugs

They share one typed harness. They need neither a manifest nor root, and a set-up error now fails CI: before, up to two were tolerated,
which would have been all of them.

## The scripts of 0.6.0

Independent tests left about 75 scripts of open bugs, on 14 harness modules with five variants each of a cluster, an NBD client and an API call. They now share
one of each, without mypy. On 0.5.0, each script showed its bug except that of K22, which does in about one run of three; K364, K568, K621 and K763 also missed theirs in
some runs. The controls of the 63 scripts that need under four cores passed.

Together they wait for 84 minutes. With ten light and two heavy scripts at a time, a run took 11 minutes on a machine with a load of 60 to 100; K582 alone needed that long.

| Problem | Decision |
|---|---|
| Their load could make the Rust tests fail | They start after the tests and the simulator |
| Hosts of different scripts have one token, and a dead host's port is reused | Each script has its own network namespace |
| One set-up in a hundred that misses its timing would fail half of all runs | A set-up error is printed, and the script runs once more, alone. A verdict is never repeated |
| A machine cannot produce a script's load | The script is skipped, by its declared needs or its measured rate |

The seed of K609 stopped failing with the first unrelated change of the engine, so that bug has no script.

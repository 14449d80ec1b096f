# The duration of CI, and of an edit's test

`.ci/run` took 32 minutes on 32 cores. About 23 of them were installations and seven compilations in sequence: clippy, three
older releases, the tests, and release builds of the simulator and of `wakedisk`. The suites then ran one after another. The target
is 12 minutes, with the same checks.

## Method

The figures are single runs in fresh clones, on 32 cores that other builds kept at a load of 70 to 120. CPU seconds (user and
system) are therefore comparable, and durations are not those of an idle machine. CPU seconds omit processes that nobody waited for.

## Schedule

| Job | Waits for | `nice` | CPU seconds | Duration, loaded |
|---|---|---|---|---|
| Installation; then the guest image and the linters | | | 51 | 123 s |
| Build of the tests | | | 3,195 | 389 s |
| Build of 0.4.0 | | | 475 | 221 s |
| Release build | | 10 | 1,795 | 968 s |
| Clippy | | 19 | 564 | |
| 1,669 tests, with 35 guests | The tests' build, 0.4.0, the image | | 2,542 | 324 s |
| 10,000 simulator seeds | The tests' build | 19 | 3,647 | 777 s |
| 51 reproductions | All builds | | 344 | 110 s |

The critical path is the build of the tests, and then the tests. Jobs that are off it, or that use any number of cores, run under
`nice`, so that they fill idle cores and do not disturb the tests' timing. On the loaded machine that starved them, and the
first whole run, before the three savings in CPU time below, took 1,209 s.

The sum is 12,600 CPU seconds: at least 6.6 minutes on 32 cores, and 105 minutes on 2. Neither was timed.

## What each change gains by itself

| Change | Gain |
|---|---|
| Concurrent jobs | No CPU time. Installation, linters, clippy, two builds, the simulator and the reproductions leave the critical path |
| Only 0.4.0, instead of three older releases | Two builds of the workspace. The buckets in `crates/engine/tests/data` still test formats 1 to 4 |
| 0.4.0 without optimization | 1,784 to 475 CPU seconds. A rolling upgrade under load takes 12 s with it |
| Clippy's macros and C libraries without optimization | 1,006 to 564 CPU seconds |
| No debug information | 3,602 to 3,195 CPU seconds for the tests' build, and 1.8 GB in `target/debug`. All of `target` had peaked at 6.3 GB. Panics keep their locations; backtraces lose their lines |
| Seeds on the tests' build | One release build of the simulator. The seeds take 14% more CPU time, and gain debug assertions |
| Guests in the same nextest run, long tests first | Their 2,046 test seconds overlap with the other tests. Not timed alone |
| `test-support` | The engine's tests no longer build the host (237 CPU seconds) and the simulator (72), beside the engine (203) and themselves (282) |
| One test binary for the simulator, instead of five | Fewer links of the engine and the host. Not timed alone |
| `scripts/test.sh --unoptimized` | One new line in `flush_writes` rebuilds the engine's tests in 28 CPU seconds instead of over 460, as measured before `test-support` |

## Rejected

| Option | Reason |
|---|---|
| A Cargo profile for editing | A profile has its own directory, and would build every dependency again. Overriding `opt-level` of `dev` shares them |
| Unified features for `-p` and `--workspace` | `feature-unification` is unstable in Cargo 1.95. A crate that enables all features would put tokio's `test-util` into the product. The scripts use `--workspace` |
| 0.4.0 in the tests' target directory | Cargo's lock would serialize the builds, and `-p` selects other features, so few dependencies would be shared |
| No release build, with the reproductions on the tests' build | Saves 1,795 CPU seconds, but nothing else builds or runs the product without the tests' features |
| Fewer seeds on few cores | It tests less |

## Wrong guess

The seeds were expected to be cheap, since one once took 34 ms. One now takes 365 ms, which makes them the largest job. A profile
of 100 seeds is flat: allocation has 13%, `memmove` 8%, and no other function over 1.2%.

#!/usr/bin/env bash
# Installs what the tests need and runs them.
#
# Usage: scripts/test.sh [--guests] [--unoptimized] [ARGUMENTS OF `cargo nextest run`]
#   --guests       Also runs the Linux guests, which crates/wakedisk/tests/guest/prepare.sh builds.
#   --unoptimized  Rebuilds much faster after an edit, and runs up to 15 times slower. For single tests.
set -euo pipefail
cd "$(dirname "$0")/.."

filter='all()'
run_ignored=default
while (($# > 0)); do
  case $1 in
    # The other ignored tests write into the source tree, or need an external server.
    --guests) run_ignored=all filter='not test(compatibility::generator::) and not test(=external_server)' ;;
    # Unlike a profile of its own, this shares the optimized dependencies in target/debug. Unoptimized futures are large.
    --unoptimized) export CARGO_PROFILE_DEV_OPT_LEVEL=0 RUST_MIN_STACK=$((256 << 20)) ;;
    *) break ;;
  esac
  shift
done

scripts/install-test-dependencies.sh
export PATH="$PATH:$PWD/target/tools/bin:$PWD/target/openapi/bin"

if ((EUID != 0)); then
  echo "Skipping the tests that mount filesystems, which need root." >&2
  filter+=' and not test(privileged::)'
fi
if (($# == 0)); then
  # The upgrade tests would build these themselves, but within their timeout.
  scripts/build-previous-release.sh 0.5.0 >/dev/null
  scripts/build-previous-release.sh 0.4.0 >/dev/null
fi
cargo nextest run --locked --workspace --run-ignored "$run_ignored" --filterset "$filter" "$@"
(($# > 0)) || cargo test --locked --workspace --doc

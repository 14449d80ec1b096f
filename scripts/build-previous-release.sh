#!/usr/bin/env bash
# Builds the previous release from this repository's history, for the upgrade tests, and prints the binary's path.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=843c511dee75c82b86080a983b5e5939cb3ba249 # 0.4.0
directory=$PWD/target/releases/$commit

if [[ ! -x $directory/wakedisk ]]; then
  mkdir -p "$directory/source"
  git archive "$commit" | tar --extract --directory "$directory/source"
  # The tests put little load on this binary, so optimizing it would cost far more time than it saves.
  (cd "$directory/source" && CARGO_INCREMENTAL=0 CARGO_PROFILE_DEV_DEBUG=false CARGO_PROFILE_DEV_OPT_LEVEL=0 \
    cargo build --locked --package wakedisk --target-dir target --config 'profile.dev.package."*".opt-level=0') >&2
  mv "$directory/source/target/debug/wakedisk" "$directory/wakedisk"
  rm -r "$directory/source"
fi
echo "$directory/wakedisk"

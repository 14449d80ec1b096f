#!/usr/bin/env bash
# Builds the previous release from this repository's history, for the upgrade tests, and prints the binary's path.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=f96b03160c3eb494a84ffc92ec1d3717d9f8424d # 0.1.0
directory=$PWD/target/releases/$commit

if [[ ! -x $directory/wakedisk ]]; then
  mkdir -p "$directory/source"
  git archive "$commit" | tar --extract --directory "$directory/source"
  (cd "$directory/source" && cargo build --locked --package wakedisk --target-dir target) >&2
  mv "$directory/source/target/debug/wakedisk" "$directory/wakedisk"
  rm -r "$directory/source"
fi
echo "$directory/wakedisk"

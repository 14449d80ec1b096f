#!/usr/bin/env bash
# Builds an earlier release from this repository's history, for the upgrade tests, and prints the binary's path.
#
# Usage: scripts/build-previous-release.sh [VERSION]
set -euo pipefail
cd "$(dirname "$0")/.."

case ${1:-0.5.0} in
  0.5.0) commit=17551f1634d49e3cf43a96f11a71f222e74df147 ;;
  0.4.0) commit=843c511dee75c82b86080a983b5e5939cb3ba249 ;;
  *) echo "error: the version is $1, expected 0.4.0 or 0.5.0" >&2 && exit 2 ;;
esac
directory=$PWD/target/releases/$commit

# Several tests can need the binary at once.
mkdir -p "$directory"
exec 9<"$directory"
flock 9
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

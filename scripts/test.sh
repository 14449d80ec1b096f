#!/usr/bin/env bash
# Installs what the tests need and runs them. Arguments go to `cargo nextest run`, as in `scripts/test.sh promises`.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-test-dependencies.sh
export PATH="$PATH:$PWD/target/tools/bin:$PWD/target/openapi/bin"

filter='all()'
if ((EUID != 0)); then
  echo "Skipping the tests that mount filesystems, which need root." >&2
  filter='not test(privileged::)'
fi
cargo nextest run --locked --workspace --filterset "$filter" "$@"
(($# > 0)) || cargo test --locked --workspace --doc

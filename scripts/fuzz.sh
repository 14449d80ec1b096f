#!/usr/bin/env bash
# Fuzzes one target on one core, starting from its corpus. Needs `cargo install --locked cargo-fuzz`.
# Inputs accumulate in target/fuzz/TARGET. `--save` replaces the committed corpus with a minimal set of them.
set -euo pipefail
cd "$(dirname "$0")/.."

archive=tools/fuzz/corpus/${1:-}.tar.xz
if [[ ! -f $archive || ! ${2:-} =~ ^[1-9][0-9]*$ || ${3:---save} != --save ]]; then
  echo "usage: $0 $(basename -s .tar.xz tools/fuzz/corpus/*.tar.xz | paste -sd '|') SECONDS [--save]" >&2
  exit 2
fi
# Targets create sockets and files for each input, which is several times faster in memory.
export FUZZ_TARGET=$1 TMPDIR=/dev/shm
input_directory=target/fuzz/$1
mkdir -p "$input_directory"
tar -xf "$archive" -C "$input_directory"

RUSTFLAGS='--cfg tokio_unstable' cargo fuzz build --fuzz-dir tools/fuzz --features libfuzzer-sys --dev \
  --sanitizer none --codegen-units 16 fuzzer
fuzzer=(target/"$(rustc --print host-tuple)"/debug/fuzzer -max_len=16384 -timeout=20 -artifact_prefix="$input_directory-")
"${fuzzer[@]}" -max_total_time="$2" "$input_directory"

if (($# == 3)); then
  minimal_directory=$(mktemp -d)
  trap 'rm -r "$minimal_directory"' EXIT
  "${fuzzer[@]}" -set_cover_merge=1 -use_counters=0 "$minimal_directory" "$input_directory"
  tar -cJf "$archive" --sort=name --mtime=@0 --owner=0 --group=0 --numeric-owner -C "$minimal_directory" .
fi

#!/bin/bash
# Usage: pack-programs.sh ARCHIVE PROGRAM...
# Archives the programs, which may be names on PATH, with their libraries, for a guest that runs wakedisk hosts.
set -euo pipefail

archive=$1
shift
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
mkdir "$directory"/{bin,lib}
for program in "$@"; do
  path=$(command -v "$program")
  strip -o "$directory/bin/${program##*/}" "$path"
  { ldd "$path" || true; } | awk '/=> \// { print $3 }' | xargs -r cp -t "$directory/lib"
done
tar -c -f "$archive" -C "$directory" bin lib

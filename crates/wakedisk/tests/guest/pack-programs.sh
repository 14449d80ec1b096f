#!/bin/bash
# Usage: pack-programs.sh ARCHIVE PROGRAM... [-- FILE...]
# Archives the programs, which may be names on PATH, with their libraries, for a guest that runs wakedisk hosts.
# The files and directories appear there in /files.
set -euo pipefail

archive=$1
shift
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
mkdir "$directory"/{bin,files,lib}
while (($# > 0)); do
  program=$1
  shift
  if [[ $program == -- ]]; then
    cp -r -t "$directory/files" "$@"
    break
  fi
  path=$(command -v "$program")
  strip -o "$directory/bin/${program##*/}" "$path"
  { ldd "$path" || true; } | awk '/=> \// { print $3 }' | xargs -r cp -t "$directory/lib"
done
tar -c -f "$archive" -C "$directory" bin files lib

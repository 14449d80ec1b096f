#!/usr/bin/env bash
# Builds target/dist/wakedisk-VERSION-ARCH-linux.tar.gz and its checksum, and prints the archive's path.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo build --release --locked --package wakedisk
target_directory=$(realpath "${CARGO_TARGET_DIR:-target}")
binary=$target_directory/release/wakedisk
version=$("$binary" --version)
name=wakedisk-${version#wakedisk }-$(uname -m)-linux
output_directory=$target_directory/dist
staging_directory=$output_directory/$name

rm -rf "$staging_directory"
mkdir -p "$staging_directory/completions"
strip --strip-debug -o "$staging_directory/wakedisk" "$binary"
cp -r README.md CHANGELOG.md CONTRIBUTING.md LICENSE docs examples guest-driver journal packaging tests "$staging_directory"
"$binary" completions bash >"$staging_directory/completions/wakedisk.bash"
"$binary" completions zsh >"$staging_directory/completions/_wakedisk"
"$binary" completions fish >"$staging_directory/completions/wakedisk.fish"

cd "$output_directory"
tar --create --gzip --sort=name --owner=0 --group=0 --numeric-owner --file "$name.tar.gz" "$name"
rm -r "$name"
sha256sum "$name.tar.gz" >"$name.tar.gz.sha256"
echo "$output_directory/$name.tar.gz"

#!/usr/bin/env bash
# Installs the programs that the tests run, if they are missing. Supports Debian and Ubuntu.
set -euo pipefail
cd "$(dirname "$0")/.."

packages=(cpio e2fsprogs fio fuse3 jq libnbd-bin nbdkit qemu-utils shellcheck sqlite3)
# These write the files that `import` must refuse or accept.
packages+=(android-sdk-libsparse-utils btrfs-progs bzip2 dosfstools fdisk libarchive-tools lz4 lzip lzop ncompress
  squashfs-tools wimtools xfsprogs xz-utils zip zstd)
# A guest runs the packaged unit under a copy of this.
packages+=(systemd)
# The examples and the scripts use these.
packages+=(curl iproute2 python3)
# The reproductions of open bugs use these.
packages+=(binutils gcc libc6-dev libfaketime ovmf strace)
command -v aws >/dev/null || packages+=(awscli)
missing_packages=()
for package in "${packages[@]}"; do
  [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
    missing_packages+=("$package")
done
if ((${#missing_packages[@]} > 0)); then
  apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=600)
  ((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
  "${apt_get[@]}" update
  "${apt_get[@]}" install --yes --no-remove --no-install-recommends "${missing_packages[@]}"
fi

command -v cargo-nextest >/dev/null || cargo install --locked cargo-nextest

install_conda_package() {
  local program=$1 package=$2 prefix=$3
  if command -v "$program" >/dev/null || [[ -x $prefix/bin/$program ]]; then
    return
  fi
  if ! command -v micromamba >/dev/null; then
    echo "error: the checks need $program: put it on PATH, or install micromamba, which fetches it from conda-forge" >&2
    exit 1
  fi
  micromamba create --quiet --yes --prefix "$PWD/$prefix" --channel conda-forge "$package"
}
install_conda_package minio minio-server target/tools
install_conda_package cargo-deny cargo-deny target/deny

# Installing the package prometheus would start a server. Later releases have promtool in a package of its own.
if ! command -v promtool >/dev/null && [[ ! -x target/tools/bin/promtool ]]; then
  download_directory=$(mktemp -d)
  (cd "$download_directory" && { apt-get -q download promtool 2>/dev/null || apt-get -q download prometheus; })
  dpkg --extract "$download_directory"/*.deb "$download_directory"
  install -D "$download_directory/usr/bin/promtool" target/tools/bin/promtool
  rm -r "$download_directory"
fi

if [[ ! -x target/openapi/bin/openapi-spec-validator ]]; then
  python3 -m venv target/openapi
  target/openapi/bin/pip install --quiet --disable-pip-version-check openapi-spec-validator
fi

#!/bin/bash
# Adds to the output of prepare.sh a machine that can run VMMs, in target/guest/kvm. Cloud Hypervisor needs Linux 6.8.
set -euo pipefail

modules=(virtio_blk irqbypass kvm kvm-amd)
output_directory=$(realpath -m "$(dirname "$(realpath "$0")")/../../../../target/guest/kvm")
mkdir -p "$output_directory"
cd "$output_directory"

if [ ! -e vmlinuz ]; then
  apt-get download -qq "$(apt-cache depends linux-image-6.12-cloud-amd64 | awk '/Depends:/ { print $2 }')"
  dpkg --extract ./*.deb root
  mkdir -p kvm-modules
  for index in "${!modules[@]}"; do
    find root -name "${modules[index]}.ko.xz" -exec xz -dc {} \; >"kvm-modules/$index.ko"
  done
  mv root/boot/vmlinuz-* vmlinuz
  rm -r root ./*.deb
fi
# The kernel unpacks both archives.
find kvm-modules | ../root/bin/busybox cpio -o -H newc | cat ../initramfs.cpio - >initramfs.cpio

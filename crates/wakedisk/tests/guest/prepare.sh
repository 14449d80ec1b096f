#!/bin/bash
# Builds a Linux guest from Debian 12 packages in target/guest. Nothing is installed, so this needs no root.
# Afterwards `target/guest/boot 'KERNEL ARGUMENTS' QEMU_ARGUMENTS...` runs image/init.sh under software emulation.
set -euo pipefail

source_directory=$(dirname "$(realpath "$0")")
output_directory=$(realpath -m "$source_directory/../../../../target/guest")
packages=(qemu-system-x86 qemu-system-common qemu-system-data seabios socat
  busybox-static dpkg e2fsprogs git nbd-client sparse sqlite3 tar xfsprogs)
programs=(bin/tar usr/bin/{dpkg,dpkg-deb,dpkg-split,git,sqlite3} sbin/{e2fsck,mke2fs,mkfs.xfs,nbd-client,xfs_repair})
modules=(virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci virtio_mmio virtio_blk
  failover net_failover virtio_net nbd libcrc32c xfs fuse loop)

mkdir -p "$output_directory"
cd "$output_directory"

if [ "$(cat package-list 2>/dev/null)" != "${packages[*]}" ]; then
  rm -rf root ./*.deb
  kernel_package=$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends:/ { print $2 }')
  header_package=${kernel_package/image/headers}
  header_dependencies=$(apt-cache depends "$header_package" | awk '/Depends: linux-(headers|kbuild)/ { print $2 }')
  missing_libraries=$(apt-get --simulate install --no-install-recommends "${packages[@]}" | awk '/^Inst lib/ { print $2 }')
  # shellcheck disable=SC2086 # One argument per package.
  apt-get download -qq "${packages[@]}" "$kernel_package" "$header_package" $header_dependencies $missing_libraries
  for package in ./*.deb; do dpkg --extract "$package" root; done
  rm ./*.deb
  sed -i "s| /usr/src/| $output_directory/root/usr/src/|" root/usr/src/linux-headers-*-amd64/Makefile
  echo "${packages[*]}" >package-list
fi
library_path=$output_directory/root/usr/lib/x86_64-linux-gnu:$output_directory/root/lib/x86_64-linux-gnu

rm -rf initramfs
mkdir -p initramfs/{bin,dev,etc,lib,lib64,mnt,modules,proc,sys,tmp}
cp "$source_directory"/image/* initramfs
cp root/bin/busybox initramfs/bin
cp root/etc/mke2fs.conf initramfs/etc
cp /lib64/ld-linux-x86-64.so.2 initramfs/lib64
for program in "${programs[@]}"; do
  cp "root/$program" initramfs/bin
  LD_LIBRARY_PATH=$library_path ldd "root/$program" | awk '/=> \// { print $3 }' | xargs cp -t initramfs/lib
done
# The prefix makes init load the modules in this order.
for index in "${!modules[@]}"; do
  find root/lib/modules -name "${modules[index]}.ko" -exec cp {} "initramfs/modules/$((index + 10)).ko" \;
done
rm -rf guest-driver
cp -r "$source_directory/../../../../guest-driver" .
make --silent -C root/usr/src/linux-headers-*-amd64 M="$PWD/guest-driver" KCFLAGS=-Werror W=1 \
  C=1 CHECK="$PWD/root/usr/bin/sparse -Wsparse-error" CONFIG_DEBUG_INFO_BTF_MODULES= modules
cp guest-driver/wakedisk_ordered.ko initramfs
(cd initramfs && find . | bin/busybox cpio -o -H newc) >initramfs.cpio

# With a thread for each processor, QEMU 7.2 can hang a kernel that patches its own code.
cat >boot <<END
#!/bin/sh
kernel_arguments=\$1
shift
root='$output_directory/root'
export LD_LIBRARY_PATH='$library_path' PATH="\$root/usr/bin:\$PATH" QEMU_MODULE_DIR="\$root/usr/lib/x86_64-linux-gnu/qemu"
exec qemu-system-x86_64 -L "\$root/usr/share/qemu" -L "\$root/usr/share/seabios" -accel tcg,thread=single -M q35 -m 512M -smp 2 \\
  -nodefaults -display none -serial stdio -no-reboot -kernel "\$root"/boot/vmlinuz-* -initrd "\$root/../initramfs.cpio" \\
  -append "console=ttyS0 rdinit=/init.sh quiet panic=-1 no_timer_check \$kernel_arguments" "\$@" </dev/null
END
chmod +x boot

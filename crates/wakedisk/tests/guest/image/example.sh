# shellcheck shell=dash
# Runs the scenario $EXAMPLE_SCENARIO of examples/microvms/$VMM.sh, on the KVM that QEMU's emulated processor supports.

export GUEST_KERNEL=/files/vmlinuz GUEST_INITRD=/files/initramfs.cpio
mv /files/vmlinuz-* "$GUEST_KERNEL"
# The jailer calls pivot_root, which refuses to leave the initial root filesystem.
mount --rbind / /mnt
cd /mnt || exit
mount --move . /
exec chroot . sh "/files/microvms/$VMM.sh" "$EXAMPLE_SCENARIO"

#!/usr/bin/env python3
"""P6: after a crash during the resize of a busy block device, the daemon must exit, so that the next one can start.

Linux 6.12 freezes the device's queue for a resize, so the daemon's thread waits uninterruptibly for requests that only the
daemon can answer. The script downloads Debian's 6.12 into a temporary directory. With --control, there is no resize.
"""

from guest_harness import *

PREPARE_KERNEL = r"""
apt-get -qq download "$(apt-cache depends linux-image-6.12-cloud-amd64 | awk '/Depends:/ { print $2 }')"
dpkg --extract ./*.deb kernel
cp kernel/boot/vmlinuz-* vmlinuz
mkdir new-modules
for name in virtio_blk nbd; do xz -dc "$(find kernel -name $name.ko.xz)" >new-modules/$name.ko; done
cp "$1/initramfs.cpio" .
find new-modules | "$1/root/bin/busybox" cpio -o -H newc >>initramfs.cpio
"""
KERNEL_ARGUMENTS = (
    "console=ttyS0 rdinit=/init.sh quiet panic=-1 no_timer_check SCENARIO=scenario HOST_PROGRAMS=1 MODULES=new-modules"
)
SCRIPT = r"""
uname -r
start_store
start_host 1
wakedisk create disk --size 1G
wakedisk create other --size 1G
# The limit keeps requests in flight for 40 s.
device=$(wake_device disk --bandwidth 1M)
dd if="$device" of=/dev/null bs=40M count=1 iflag=direct &
sleep 2
if [ "$IS_CONTROL" = 0 ]; then wakedisk resize disk 2G & fi
sleep 3
timeout 10 wakedisk wake other --protocol block-device || echo 'the wake of another disk did not finish in 10 s'
kill -KILL "$host_pid"
for _ in $(seq 45); do
  sleep 1
  if ! grep -q 'disk sleep' /proc/"$host_pid"/task/*/status; then
    start_host 1
    echo "VERDICT OK the daemon exited, and the next one started"
    exit
  fi
done
grep -h -A 2 freeze /proc/"$host_pid"/task/*/stack
echo "VERDICT BUG 45 s after SIGKILL, the daemon still has threads in state D, and holds its port and its lock"
"""


def check_exit(script=SCRIPT, programs=()):
    with tempfile.TemporaryDirectory() as directory:
        guest_directory = os.path.abspath(os.environ["WAKEDISK_GUEST_DIR"])
        subprocess.run(["sh", "-ec", PREPARE_KERNEL, "sh", guest_directory], cwd=directory, check=True)
        return run_host_scenario(
            script,
            programs=programs,
            qemu_arguments=[
                "-kernel",
                f"{directory}/vmlinuz",
                "-initrd",
                f"{directory}/initramfs.cpio",
                "-append",
                KERNEL_ARGUMENTS,
            ],
        )


if __name__ == "__main__":
    run_check(check_exit)

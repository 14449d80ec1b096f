#!/bin/busybox sh
# shellcheck shell=dash
# Runs the script /$SCENARIO.sh on /dev/vda, or on the kernel's NBD client if $NBD_EXPORT is set.
# With $HOST_PROGRAMS, /dev/vda is instead an archive of programs, with which this machine runs wakedisk hosts.
# $ORDERED loads the guest driver. The variables come from the kernel command line.
/bin/busybox --install -s /bin
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
# Precedes the timeout of the test, which shows the console.
if [ -n "$DIAGNOSTICS_DELAY" ]; then
  (
    sleep "$DIAGNOSTICS_DELAY"
    echo w >/proc/sysrq-trigger
    mount -t debugfs debug /sys/kernel/debug
    dmesg
    grep . /proc/interrupts /sys/block/*/inflight /sys/kernel/debug/block/vda/hctx*/busy
  ) &
fi
for module in "/${MODULES:-modules}"/*; do insmod "$module"; done

export DEVICE=vda HOME=/tmp
if [ -n "$HOST_PROGRAMS" ]; then
  /bin/tar -x -f /dev/vda -C /
  ip link set lo up
fi
if [ -n "$NBD_EXPORT" ]; then
  DEVICE=nbd0
  ip address add 10.0.2.15/24 dev eth0
  ip link set eth0 up
  /bin/nbd-client 10.0.2.100 10809 /dev/nbd0 -name "$NBD_EXPORT" -block-size 4096
fi
export DEVICE_PATH="/dev/$DEVICE" FILESYSTEM="${FILESYSTEM:-ext4}"
[ -z "$ORDERED" ] || insmod /wakedisk_ordered.ko

if sh -eu "/$SCENARIO.sh"; then result=passed; else result=failed; fi
# Neither a kernel message nor a background process may split the line. `stty` waits until it has been transmitted.
dmesg -n 1
printf '\nscenario %s\n' "$result"
stty onlcr
poweroff -f

# shellcheck shell=dash
# Runs hosts on this machine, and uses their block devices as a VMM without O_DIRECT would.
# shellcheck source=crates/wakedisk/tests/guest/image/cluster.sh
. /cluster.sh
set -x

# Writes a new /tmp/expected to the start of the device $1. An open descriptor keeps it in the page cache.
write_cached() {
  dd if=/dev/urandom of=/tmp/expected bs=64k count=4 status=none
  exec 3<>"$1"
  dd if=/tmp/expected of="$1" bs=64k conv=notrunc status=none
}

check_content() {
  dd if="$1" bs=64k count=4 iflag=direct status=none | cmp - /tmp/expected
}

run_as_user() {
  /bin/setpriv --reuid "$1" --regid "$1" --clear-groups dd if="$2" of=/dev/null count=1 status=none
}

# Only the host daemon may write dirty pages out.
echo 360000 >/proc/sys/vm/dirty_writeback_centisecs
start_store
start_host 2
start_host 1
wakedisk create disk --size 1G

echo '# A snapshot and a sleep include the page cache, and a sleep removes the device'
device=$(wake_device disk --user 1000)
test -b "$device"
test "$(wake_device disk)" = "$device"
write_cached "$device"
wakedisk snapshot create disk@first
wakedisk create fork --from disk@first
fork_device=$(wake_device fork --on host-2 --user 1001)
check_content "$fork_device"
run_as_user 1000 "$device"
expect_failure run_as_user 1000 "$fork_device"
touch /tmp/jailed
mount --bind "$device" /tmp/jailed
write_cached "$device"
wakedisk sleep disk
test ! -e "$device"
expect_failure dd if=/tmp/expected conv=fsync status=none >&3
exec 3>&-
previous_device=$device
device=$(wake_device disk --user 1001)
test "$device" != "$previous_device"
check_content "$device"
echo '# A bind mount of the previous node does not reach the disk that now has its device number'
test "$(stat -c %t:%T /tmp/jailed)" = "$(stat -c %t:%T "$device")"
expect_failure run_as_user 1000 /tmp/jailed

echo '# A snapshot includes a filesystem that is mounted on the host'
/bin/mke2fs -q -F -t ext4 "$fork_device"
mount "$fork_device" /mnt
cp /tmp/expected /mnt/file
wakedisk snapshot create fork@mounted
umount /mnt
wakedisk sleep fork
wakedisk snapshot restore fork@mounted
mount "$(wake_device fork)" /mnt
cmp /mnt/file /tmp/expected
umount /mnt
wakedisk sleep fork

echo '# Resize and discard'
exec 3<>"$device"
wakedisk resize disk 2G
test "$(blockdev --getsize64 "$device")" = 2147483648
blkdiscard -l 262144 "$device"
dd if=/dev/zero of=/tmp/expected bs=64k count=4 status=none
check_content "$device"

echo '# A busy filesystem continues through an upgrade'
wakedisk create busy --size 1G
DEVICE_PATH=$(wake_device busy)
/bin/mke2fs -q -F -t ext4 "$DEVICE_PATH"
mount "$DEVICE_PATH" /mnt
(until [ -e /tmp/stop ]; do
  dd if=/dev/urandom of=/tmp/data bs=256k count=1 status=none
  dd if=/tmp/data of=/mnt/data bs=256k conv=fsync status=none
  dd if=/mnt/data bs=256k iflag=direct status=none | cmp - /tmp/data
done) &
writer_pid=$! previous_pid=$host_pid
write_cached "$device"
start_host 1 --replace
wait "$previous_pid"
touch /tmp/stop
wait "$writer_pid"
umount /mnt
wakedisk sleep busy
check_content "$device"

echo '# Requests wait during a graceful restart'
write_cached "$device"
kill "$host_pid"
wait "$host_pid"
check_content "$device" &
reader_pid=$!
start_host 1
wait "$reader_pid"
run_as_user 1001 "$device"

echo '# After SIGKILL during a sleep, the daemon exits, and the device fails and is removed'
write_cached "$device"
kill -STOP "$store_pid"
wakedisk sleep disk &
wait_until sh -c 'ps | grep [f]lush-device'
sleep 2
kill -KILL "$host_pid"
expect_failure wait "$host_pid"
kill -CONT "$store_pid"
start_host 1
test ! -e "$device"
expect_failure dd if=/tmp/expected conv=fsync status=none >&3
exec 3>&-
wake_device disk --force
trap - EXIT

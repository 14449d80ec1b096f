# shellcheck shell=dash
# Runs hosts on this machine, whose kernel is older than that of the other tests, and uses their files.
# shellcheck source=crates/wakedisk/tests/guest/image/cluster.sh
. /cluster.sh
set -x

start_store
start_host 2
start_host 1
wakedisk create disk --size 1G

echo '# A snapshot has the writes of an open file, and a sleep waits for its close'
file=$(wake_file disk --write-cache)
exec 3<>"$file"
write_unflushed "$file"
wakedisk create fork --from disk
check_content "$(wake_file fork --on host-2)"
wakedisk sleep disk 2>&1 | grep 'is busy'
exec 3>&-
wakedisk sleep disk
test ! -e "$file"
file=$(wake_file disk --write-cache)
check_content "$file"

echo '# A loop device sees a resize, and its discard reaches the disk'
losetup /dev/loop0 "$file"
wakedisk resize disk 2G
losetup -c /dev/loop0
test "$(blockdev --getsize64 /dev/loop0)" = 2147483648
blkdiscard -l 262144 /dev/loop0
dd if=/dev/zero of=/tmp/expected bs=64k count=4 status=none
check_content "$file"

echo '# A busy filesystem continues through an upgrade and a restart'
/bin/mke2fs -q -F -t ext4 /dev/loop0 256M
mount /dev/loop0 /mnt
(until [ -e /tmp/stop ]; do
  dd if=/dev/urandom of=/tmp/data bs=256k count=1 status=none
  dd if=/tmp/data of=/mnt/data bs=256k conv=fsync status=none
  dd if=/mnt/data bs=256k iflag=direct status=none | cmp - /tmp/data
done) &
writer_pid=$! previous_pid=$host_pid
start_host 1 --replace
wait "$previous_pid"
kill "$host_pid"
wait "$host_pid"
start_host 1
touch /tmp/stop
wait "$writer_pid"
umount /mnt
losetup -d /dev/loop0
wakedisk sleep disk

echo '# After SIGKILL, this kernel fails a request in flight. The file is removed, and every completed write is durable'
file=$(wake_file disk)
write_unflushed "$file"
kill -STOP "$store_pid"
dd if=/tmp/expected of="$file" bs=64k conv=notrunc status=none &
writer_pid=$!
wait_until grep -q request_wait_answer "/proc/$writer_pid/wchan"
kill -KILL "$host_pid"
expect_failure wait "$writer_pid"
wait_until sh -c "! grep $file /proc/mounts"
kill -CONT "$store_pid"
check_content "$(WAKEDISK_API=http://127.0.0.1:7002 wake_file disk --force)"
trap - EXIT

# shellcheck shell=dash
# Checks that no success hides a write that is only in the host's page cache. $CASE selects the check.
# shellcheck source=crates/wakedisk/tests/guest/image/cluster.sh
. /cluster.sh
set -x

write_cached() {
  dd if=/dev/urandom of=/tmp/part bs=1M count=1 status=none
  for _ in $(seq "$1"); do cat /tmp/part; done >/tmp/expected
  dd if=/tmp/expected of="$device" bs=1M status=none
}

check_content() {
  dd if="$1" bs=1M count="$2" iflag=direct status=none | cmp - /tmp/expected
}

find_flush_process() {
  ps | awk '/[f]lush-device/ { print $1 }' | grep .
}

get_read_count() {
  wakedisk metrics | awk '/^[a-z_]*guest_reads_total / { print int($2) }'
}

# Keeps the connection open until the response, since the store drops a request whose sender has closed it.
send_fault_request() {
  printf '%s /_control/faults/1 HTTP/1.0\r\nContent-Length: %s\r\n\r\n%s' "$1" "${#2}" "$2" >/tmp/fault-request
  nc 127.0.0.1 9000 -e sh -c 'cat /tmp/fault-request && grep -q "^HTTP/1.. 20"'
}

# With 0, Linux writes the first dirty page of a new device back at once.
echo 360000 >/proc/sys/vm/dirty_writeback_centisecs
if [ "$CASE" = failed-read ]; then start_store --dir /tmp/store; else start_store; fi
case $CASE in
deadline | journal) start_host 1 --request-deadline 5s --memory-limit 64M ;;
*) start_host 1 ;;
esac
wakedisk create disk --size 1G
device=$(wake_device disk)
sleep 10000 <>"$device" &
vmm_pid=$!

case $CASE in
late-restart)
  kill "$host_pid"
  wait "$host_pid"
  write_cached 1
  expect_failure dd if=/dev/null of="$device" conv=fsync status=none
  exec 3<>"$device"
  start_host 1 3>&-
  wait_until test ! -e "$device"
  for _ in 1 2; do expect_failure dd if=/dev/null conv=fsync status=none >&3; done
  wakedisk status disk | grep takeover
  ;;
deadline)
  write_cached 48
  kill -STOP "$store_pid"
  kill "$host_pid"
  sleep 30
  kill -CONT "$store_pid"
  wait "$host_pid"
  start_host 1
  check_content "$device" 48
  ;;
journal)
  /bin/mke2fs -q -t ext4 "$device" 64M
  mount "$device" /mnt
  kill -STOP "$store_pid"
  echo data >/mnt/file
  sync &
  sleep 12
  kill -CONT "$store_pid"
  wait $!
  wakedisk sleep disk
  mkdir /second
  mount "$(wake_device disk)" /second
  grep data /second/file
  ;;
slow-resumption)
  kill "$host_pid"
  wait "$host_pid"
  write_cached 1
  wait_until send_fault_request PUT '{"kind": "slow_down", "request_kind": "put", "key_contains": "heads/disk/"}'
  start_host 1
  (sleep 3 && send_fault_request DELETE '') &
  wakedisk create fork --from disk
  check_content "$(wake_device fork)" 1
  ;;
signals)
  write_cached 1
  rm /tmp/sockets-1/*.device
  kill -STOP "$store_pid"
  kill "$host_pid"
  wait_until find_flush_process
  kill -KILL "$(find_flush_process)"
  kill -CONT "$store_pid"
  wait "$host_pid"
  start_host 1
  test "$(cat /sys/block/nbd*/backend | wc -l)" = 1
  check_content "$device" 1

  echo '# After a crash, the flush process exits without a next daemon'
  write_cached 1
  # The suspension of this disk precedes the crash.
  wakedisk create other --size 1G
  wakedisk wake other
  kill -STOP "$store_pid"
  wakedisk snapshot create disk@first &
  wait_until find_flush_process
  kill "$host_pid"
  wait_until sh -c '! ls /tmp/sockets-1/*.sock'
  sleep 2
  find_flush_process | xargs kill
  kill -KILL "$host_pid"
  wait_until sh -c '! ps | grep [f]lush-device'
  ;;
suspension)
  kill "$host_pid"
  wait "$host_pid"
  write_cached 1
  start_host 2
  for command in 'sleep disk' 'snapshot create disk@first' 'create fork --from disk' 'export disk /tmp/disk.raw'; do
    # shellcheck disable=SC2086 # One argument per word.
    WAKEDISK_API=http://127.0.0.1:7002 wakedisk $command 2>&1 | grep discard-unflushed
  done
  start_host 1
  check_content "$device" 1
  wakedisk sleep disk
  wakedisk status disk | grep 'released by sleep'
  ;;
failed-resumption)
  wakedisk create other --size 1G
  other_device=$(wake_device other)
  kill "$host_pid"
  wait "$host_pid"
  write_cached 1
  # The export of `disk` cannot be created, and `other` has lost its device, as in a reboot.
  rm "/tmp/sockets-1/${device##*/}.device"
  mkdir "/tmp/sockets-1/${device##*/}.device"
  /bin/nbd-client -d "$(grep -l "${other_device##*/}" /sys/block/nbd*/backend | sed 's|/sys/block|/dev|; s|/backend||')"
  start_host 1
  for name in disk other; do
    wakedisk sleep "$name" 2>&1 | grep discard-unflushed
  done
  ;;
partition)
  printf '%s\n' o n p 1 2048 '' w | fdisk -u "$device" >/dev/null
  /bin/mke2fs -q -t ext4 /dev/nbd0p1
  mount /dev/nbd0p1 /mnt
  echo data >/mnt/file
  wakedisk sleep disk
  blockdev --rereadpt "$(wake_device disk)"
  mkdir /second
  mount /dev/nbd1p1 /second
  grep data /second/file
  ;;
lazy-initialization)
  for module in /files/stacked-modules/*; do insmod "$module"; done
  wakedisk resize disk 64G
  # The read-only flag of a sleep does not stop the writes of a stacked device.
  echo "0 134217728 linear $device 0" | dmsetup create --noudevsync volume
  /bin/mke2fs -q -t ext4 -g 1024 -J size=4 -E lazy_itable_init=1,nodiscard /dev/dm-0
  sector_count=$(awk '{ print $7 }' /sys/block/dm-0/stat)
  # The kernel then initializes one inode table after another, without a pause.
  mount -o init_itable=0,no_prefetch_block_bitmaps,lazytime,nosuid,commit=7 /dev/dm-0 /mnt
  wait_until awk "{ exit \$7 < $sector_count + 1024 }" /sys/block/dm-0/stat
  echo data >/mnt/file
  expected_options=$(grep /mnt /proc/mounts | tr ', ' '\n' | grep -v init_itable)
  wakedisk sleep disk
  test "$(grep /mnt /proc/mounts | tr ', ' '\n' | grep -v init_itable)" = "$expected_options"
  mkdir /second
  mount -o noinit_itable "$(wake_device disk)" /second
  grep data /second/file
  ;;
btrfs)
  for module in /files/btrfs-modules/*; do insmod "$module"; done
  mkfs.btrfs -q "$device"
  mount "$device" /mnt
  echo data >/mnt/file
  wakedisk create fork --from disk
  umount /mnt
  mount "$(wake_device fork)" /mnt
  grep data /mnt/file
  ;;
stacked)
  for module in /files/stacked-modules/*; do insmod "$module"; done
  printf '%s\n' o n p 1 2048 '' w | fdisk -u "$device" >/dev/null
  echo '0 262144 linear /dev/nbd0p1 0' | dmsetup create --noudevsync volume
  losetup /dev/loop0 /dev/dm-0
  /bin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/loop0
  mount /dev/loop0 /mnt
  echo first >/mnt/file
  wakedisk create fork --from disk
  echo second >/mnt/file
  wakedisk sleep disk
  mkdir /second
  for pair in fork:first disk:second; do
    losetup -o 1048576 /dev/loop1 "$(wake_device "${pair%:*}")"
    mount /dev/loop1 /second
    grep "${pair#*:}" /second/file
    umount /second
    losetup -d /dev/loop1 || true
  done
  ;;
spanning-volume)
  for module in /files/stacked-modules/*; do insmod "$module"; done
  for name in second third; do wakedisk create "$name" --size 1G; done
  printf '%s\n' "0 65536 linear $device 0" "65536 65536 linear $(wake_device second) 0" \
    "131072 65536 linear $(wake_device third) 0" | dmsetup create --noudevsync volume
  /bin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/dm-0 64M
  mount /dev/dm-0 /mnt
  echo data >/mnt/file
  wakedisk sleep disk
  echo '# The volume has had no write since its last flush'
  wakedisk sleep second
  echo '# A write that cannot be flushed fails a snapshot, and ends the attachment only in a sleep'
  dd if=/dev/zero of=/dev/dm-0 bs=1M seek=90 count=1 oflag=direct status=none
  expect_failure wakedisk snapshot create third@first
  dd if=/dev/dm-0 of=/dev/null bs=1M skip=90 count=1 iflag=direct status=none
  wakedisk sleep third 2>&1 | grep discard-unflushed
  wakedisk sleep third --discard-unflushed

  echo '# A writeback error, which the kernel reports once, ends the attachment'
  printf '%s\n' "0 65536 linear $(wake_device third) 0" '65536 65536 error' | dmsetup create --noudevsync other
  exec 3<>/dev/dm-1
  dd if=/dev/zero bs=1M seek=40 count=1 conv=notrunc status=none >&3
  expect_failure wakedisk snapshot create third@second
  wakedisk sleep third 2>&1 | grep discard-unflushed
  wakedisk sleep third --discard-unflushed
  ;;
late-writes)
  mapped-writer "$device" &
  wait_until test -e /tmp/is-writing
  wakedisk sleep disk 2>&1 | grep discard-unflushed
  grep 'was written during its removal' /tmp/host-1.log
  kill $!
  wakedisk sleep disk --discard-unflushed

  echo '# An idle mapping does not fail a sleep'
  rm /tmp/is-writing
  mapped-writer "$(wake_device disk)" &
  wait_until test -e /tmp/is-writing
  kill -STOP $!
  wakedisk sleep disk
  kill -KILL $!

  echo '# A filesystem is written during the sleep'
  rm /tmp/is-writing
  device=$(wake_device disk)
  /bin/mke2fs -q -F -t ext4 "$device" 64M
  mount "$device" /mnt
  head -c 4096 /dev/zero >/mnt/file
  mapped-writer /mnt/file &
  wait_until test -e /tmp/is-writing
  wakedisk sleep disk 2>&1 | grep discard-unflushed
  # The failed write can be one of a file, or one of the device's own cache, such as the superblock.
  test "$(grep -c 'during its removal' /tmp/host-1.log)" = 2
  ;;
failed-read)
  /bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "$device" 64M
  dd if=/dev/urandom of=/tmp/part bs=4k count=1 status=none
  printf damaged-block | dd of=/tmp/part bs=1 seek=2000 conv=notrunc status=none
  dd if=/tmp/part of="$device" bs=4k seek=230400 conv=fsync status=none
  wakedisk sleep disk
  # Truncation deletes the commit object with that block at any time.
  grep -rl '"key":"[^"]*packs/' /tmp/store | xargs grep -l damaged-block | while read -r path; do
    offset=$(strings -t d "$path" | awk '/damaged-block/ { print $1; exit }')
    dd if=/dev/zero of="$path" bs=1 seek="$offset" count=8 conv=notrunc status=none
  done
  start_host 2 --history-size 0 --read-around-size 0 --readahead-size 0
  export WAKEDISK_API=http://127.0.0.1:7002
  device=$(wake_device disk --on host-2)
  read_damaged_block() {
    expect_failure dd if="$device" of=/dev/null bs=4k skip=230400 count=1 iflag=direct
  }
  echo '# Without a writable filesystem, only the read fails'
  mount -r "$device" /mnt
  read_damaged_block
  mount -o remount,rw /mnt
  echo data >/mnt/file
  wakedisk snapshot create disk@first
  read_damaged_block
  wakedisk sleep disk 2>&1 | grep discard-unflushed
  ;;
stalled-resize)
  dd if=/dev/urandom of="$device" bs=1M seek=900 count=1 conv=fsync status=none
  wakedisk sleep disk
  start_host 2 --history-size 0
  export WAKEDISK_API=http://127.0.0.1:7002
  device=$(wake_device disk --on host-2)
  wait_until send_fault_request PUT '{"kind": "disconnect", "request_kind": "get", "key_contains": "packs/"}'
  # The first `open` reads the partition table, which must not count as the stalled read.
  exec 3<"$device"
  read_count=$(get_read_count)
  dd if="$device" of=/dev/null bs=4k skip=230400 count=1 iflag=direct &
  has_new_read() { test "$(get_read_count)" -gt "$read_count"; }
  wait_until has_new_read
  wakedisk resize disk 2G &
  wait_until sh -c 'wakedisk status disk --json | grep 2147483648'
  sleep 2
  # Linux 6.1 would change the size at once, and 6.12 would wait for the read uninterruptibly.
  test "$(blockdev --getsize64 "$device")" = 1073741824
  wait_until send_fault_request DELETE ''
  wait $!
  test "$(blockdev --getsize64 "$device")" = 2147483648
  ;;
sleep)
  exec 3<>"$device"
  wakedisk sleep disk
  expect_failure dd if=/dev/zero bs=4k count=1 status=none >&3
  exec 3>&-
  kill "$vmm_pid"
  wait "$vmm_pid" || true
  device=$(wake_device disk)
  write_cached 1
  check_content "$device" 1
  ;;
esac
trap - EXIT

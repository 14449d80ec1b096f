# shellcheck shell=dash
# Runs the packaged unit under systemd, and the packaged rule under udev. $CASE selects the check.
# shellcheck source=crates/wakedisk/tests/guest/image/cluster.sh
. /cluster.sh

run_systemctl() {
  nsenter -t "$systemd_pid" -p -m /bin/systemctl --no-ask-password "$@"
}

write_cached() {
  dd if=/dev/urandom of=/tmp/expected bs=64k count=1 status=none
  dd if=/tmp/expected of="$device" bs=64k status=none
}

check_content() {
  wait_until wakedisk list
  dd if="$device" bs=64k count=1 iflag=direct status=none | cmp - /tmp/expected
}

wait_for_flush_process() {
  wait_until sh -c 'ps | grep [f]lush-device'
}

start_store
mkdir -p /etc/systemd/system/wakedisk.service.d /etc/udev/rules.d /etc/wakedisk /usr/local/bin /run /var/cache /dev/wakedisk
mount -t tmpfs run /run
mount -t cgroup2 cgroup /sys/fs/cgroup
ln -s /bin/wakedisk /usr/local/bin/wakedisk
printf 'root:x:0:0::/:/bin/sh\nwakedisk:x:900:900::/:/bin/sh\n' >/etc/passwd
printf 'root:x:0:\ndisk:x:6:\nwakedisk:x:900:\n' >/etc/group
chown 900 /dev/wakedisk
cd /etc/systemd/system || exit
cp /files/packaging/wakedisk.service .
cp /files/packaging/block-device.conf wakedisk.service.d
# The image has no other units and no modprobe, and its root cannot be remounted.
cat >wakedisk.service.d/image.conf <<END
[Unit]
DefaultDependencies=no
[Service]
ExecStartPre=
PrivateTmp=no
ProtectHome=no
ProtectSystem=no
StandardOutput=append:/tmp/host-1.log
END
printf '[Unit]\nDefaultDependencies=no\n' >default.target
env | grep -E '^(AWS_|WAKEDISK_TOKEN)' >/etc/wakedisk/host.env
cat >/etc/wakedisk/host.toml <<END
store = "s3://wakedisk/test"
listen = "127.0.0.1:7001"
name = "host-1"
cache-dir = "/var/cache/wakedisk"
cache-size = "64M"
socket-dir = "/run/wakedisk"
END
env -i container=other unshare -p -f --mount-proc /bin/systemd --system --log-target=null --show-status=no &
wait_until test -S /run/systemd/private
# `pidof` would also list a child of systemd that has not executed its program yet.
systemd_pid=$(ps -o pid,ppid | awk -v parent=$! '$2 == parent { print $1 }')
wait_until run_systemctl show --property Version
run_systemctl start wakedisk
wait_until wakedisk list

set -x
echo 360000 >/proc/sys/vm/dirty_writeback_centisecs
wakedisk create disk --size 1G
device=$(wake_device disk)
sleep 10000 <>"$device" &
write_cached

case $CASE in
restart)
  echo '# The signal reaches the flush process of a snapshot too'
  kill -STOP "$store_pid"
  wakedisk snapshot create disk@first &
  wait_for_flush_process
  run_systemctl --no-block restart wakedisk
  wait_until grep 'shutting down' /tmp/host-1.log
  kill -CONT "$store_pid"
  run_systemctl start wakedisk
  check_content

  echo '# A restart after an upgrade'
  wakedisk upgrade
  write_cached
  run_systemctl restart wakedisk
  check_content
  ;;
upgrade)
  # The predecessor waits for the body of this request once the successor is ready.
  (
    printf 'PUT /v1/disks/other HTTP/1.1\r\nHost: host\r\nAuthorization: Bearer %s\r\n' "$WAKEDISK_TOKEN"
    printf 'Content-Length: 9\r\n\r\n'
    sleep 10000
  ) | nc 127.0.0.1 7001 &
  wakedisk upgrade &
  wait_until grep 'preparing a hand-over' /tmp/host-1.log
  # The request times out on a slow machine. Any prefix of the hand-over must tolerate the restart.
  wait_until sh -c 'grep "drain state changed" /tmp/host-1.log || ! timeout 2 wget -q -O - http://127.0.0.1:7001/healthz'
  kill -STOP "$store_pid"
  run_systemctl --no-block restart wakedisk
  # Outlasts the wait for that request, and the successor's wait for its disks.
  sleep 20
  kill -CONT "$store_pid"
  run_systemctl start wakedisk
  check_content
  expect_failure grep '^error' /tmp/host-1.log
  ;;
crash)
  main_pid=$(pidof wakedisk | tr ' ' '\n' | grep -v -x "$store_pid")
  kill -STOP "$store_pid"
  wakedisk snapshot create disk@first &
  wait_for_flush_process
  sleep 2
  kill -KILL "$main_pid"
  kill -CONT "$store_pid"
  wait_until test ! -e "/proc/$main_pid"
  wait_until wakedisk list
  test ! -e "$device"
  ;;
udev)
  cp /files/50-udev-default.rules /files/packaging/60-wakedisk.rules /etc/udev/rules.d
  ln -s /bin/udevadm /bin/systemd-udevd
  /bin/systemd-udevd >/tmp/udev.log 2>&1 &
  # The socket exists before the daemon receives the kernel's events.
  wait_until udevadm control --ping
  udevadm trigger --action=add --subsystem-match=block
  udevadm settle --timeout=120
  test "$(stat -c %g:%a /dev/vda)" = 6:660
  test "$(stat -c %u:%g:%a /dev/nbd* | sort -u)" = 0:0:600
  ;;
esac
trap - EXIT

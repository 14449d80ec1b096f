# shellcheck shell=dash
# Runs the packaged units under systemd. $CASE selects the check.
# shellcheck source=crates/wakedisk/tests/guest/image/systemd.sh
. /systemd.sh

# Reads through the bind mount, which a new mount at the file's path would not reach.
check_jailed_content() {
  wait_until wakedisk list
  check_content /tmp/jailed
}

# Sets flush_pid.
start_stalled_flush() {
  kill -STOP "$store_pid"
  dd if=/dev/null of="$file" conv=notrunc,fsync status=none &
  flush_pid=$!
  wait_until grep -q request_wait_answer "/proc/$flush_pid/wchan"
}

start_store
start_systemd wakedisk.service wakedisk-mount.service wakedisk-mount.socket
env | grep -E '^(AWS_|WAKEDISK_TOKEN)' >/etc/wakedisk/host.env
cat >/etc/wakedisk/host.toml <<END
store = "s3://wakedisk/test"
listen = "127.0.0.1:7001"
name = "host-1"
cache-dir = "/var/cache/wakedisk"
cache-size = "64M"
socket-dir = "/run/wakedisk"
$(grep ^mount-socket /files/packaging/host.toml)
END
run_systemctl start wakedisk
wait_until wakedisk list

set -x
wakedisk create disk --size 1G
file=$(wake_file disk --write-cache --user 1000)
touch /tmp/jailed
mount --bind "$file" /tmp/jailed
sleep 10000 <>/tmp/jailed &
write_unflushed "$file"
daemon_pid=$(get_service_pid)
grep 'CapEff:.0*$' "/proc/$daemon_pid/status"

case $CASE in
restart)
  echo '# A request waits while the daemon is stopped'
  run_systemctl stop wakedisk
  check_content /tmp/jailed &
  reader_pid=$!
  run_systemctl start wakedisk
  wait "$reader_pid"

  echo '# A restart after an upgrade, and after a restart of the mount service'
  wakedisk upgrade
  write_unflushed "$file"
  run_systemctl restart wakedisk-mount.service
  run_systemctl restart wakedisk
  check_jailed_content
  wakedisk sleep disk 2>&1 | grep 'is busy'
  wakedisk sleep disk --discard-unflushed
  test ! -e "$file"
  wait_until sh -c '! ps | grep [m]ount-service'
  ;;
upgrade)
  # The predecessor waits for the body of this request once the successor is ready.
  (
    printf 'PUT /v1/disks/other HTTP/1.1\r\nHost: host\r\nAuthorization: Bearer %s\r\n' "$WAKEDISK_TOKEN"
    printf 'Content-Length: 9\r\n\r\n'
    sleep 10000
  ) | nc 127.0.0.1 7001 &
  wakedisk upgrade &
  wait_until grep 'preparing a hand-over' /tmp/wakedisk.service.log
  # The request times out on a slow machine. Any prefix of the hand-over must tolerate the restart.
  wait_until sh -c 'grep "drain state changed" /tmp/wakedisk.service.log || ! timeout 2 wget -q -O - http://127.0.0.1:7001/healthz'
  kill -STOP "$store_pid"
  run_systemctl --no-block restart wakedisk
  # Outlasts the wait for that request, and the successor's wait for its disks.
  sleep 20
  kill -CONT "$store_pid"
  run_systemctl start wakedisk
  check_jailed_content
  expect_failure grep '^error' /tmp/wakedisk.service.log
  ;;
crash)
  echo '# This kernel cannot resend requests, so they fail at once'
  start_stalled_flush
  kill -KILL "$daemon_pid"
  expect_failure wait "$flush_pid"
  wait_until sh -c "! grep $file /proc/mounts"
  kill -CONT "$store_pid"
  wait_until wakedisk list
  expect_failure check_content /tmp/jailed
  ;;
resumption)
  echo '# A request in flight and an unflushed write survive a crash'
  start_stalled_flush
  kill -KILL "$daemon_pid"
  kill -CONT "$store_pid"
  wait "$flush_pid"
  write_unflushed "$file"
  kill -KILL "$(get_service_pid)"
  check_jailed_content

  echo '# So do they after an upgrade and a restart of the mount service'
  previous_pid=$(get_service_pid)
  wakedisk upgrade
  wait_until test ! -e "/proc/$previous_pid"
  run_systemctl restart wakedisk-mount.service
  wait_until sh -c "ls -l /proc/$(ps | awk '/[m]ount-service/ { print $1 }')/fd | grep /dev/fuse"
  write_unflushed "$file"
  kill -KILL "$(get_service_pid)"
  check_jailed_content
  wakedisk sleep disk 2>&1 | grep 'is busy'

  echo '# Without its journal, the guest gets errors and no mount remains'
  rm /run/wakedisk/journals/*.journal
  kill -KILL "$(get_service_pid)"
  expect_failure check_content /tmp/jailed
  wait_until sh -c "! grep $file /proc/mounts"
  ;;
esac
trap - EXIT

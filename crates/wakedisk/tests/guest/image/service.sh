# shellcheck shell=dash
# Runs the packaged units under systemd. $CASE selects the check.
# systemd cannot create the mount namespace of a unit on the initial root filesystem.
if [ -z "${HAS_MOVED_ROOT:-}" ]; then
  mount --rbind / /mnt
  cd /mnt || exit
  mount --move . /
  HAS_MOVED_ROOT=1 exec chroot . sh -eu /service.sh
fi
# shellcheck source=crates/wakedisk/tests/guest/image/cluster.sh
. /cluster.sh

run_systemctl() {
  nsenter -t "$systemd_pid" -p -m /bin/systemctl --no-ask-password "$@"
}

# Reads through the bind mount, which a new mount at the file's path would not reach.
check_jailed_content() {
  wait_until wakedisk list
  check_content /tmp/jailed
}

start_store
mkdir -p /etc/systemd/system /etc/wakedisk /usr/local/bin /run /var/cache /var/tmp
mount -t tmpfs run /run
# The files that are mounted in the namespace of systemd appear in this one too.
mount --make-shared /run
mount -t cgroup2 cgroup /sys/fs/cgroup
ln -s /bin/wakedisk /usr/local/bin/wakedisk
printf 'root:x:0:0::/:/bin/sh\nwakedisk:x:900:900::/:/bin/sh\n' >/etc/passwd
printf 'root:x:0:\nwakedisk:x:900:\n' >/etc/group
cd /etc/systemd/system || exit
# The image has no other units and no journal.
for unit in wakedisk.service wakedisk-mount.service wakedisk-mount.socket; do
  cp "/files/packaging/$unit" .
  mkdir "$unit.d"
  printf '[Unit]\nDefaultDependencies=no\n' >"$unit.d/image.conf"
done
printf '[Service]\nStandardOutput=append:/tmp/host-1.log\n' >wakedisk.service.d/log.conf
printf '[Service]\nStandardOutput=append:/tmp/mount.log\n' >wakedisk-mount.service.d/log.conf
printf '[Unit]\nDefaultDependencies=no\n' >default.target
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
env -i container=other unshare -p -f --mount-proc --propagation shared /bin/systemd --system --log-target=null --show-status=no &
wait_until test -S /run/systemd/private
# `pidof` would also list a child of systemd that has not executed its program yet.
systemd_pid=$(ps -o pid,ppid | awk -v parent=$! '$2 == parent { print $1 }')
wait_until run_systemctl show --property Version
run_systemctl start wakedisk
wait_until wakedisk list

set -x
wakedisk create disk --size 1G
file=$(wake_file disk --write-cache --user 1000)
touch /tmp/jailed
mount --bind "$file" /tmp/jailed
sleep 10000 <>/tmp/jailed &
write_unflushed "$file"
daemon_pid=$(ps -o pid,user | awk '$2 == "wakedisk" { print $1 }')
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
  wait_until grep 'preparing a hand-over' /tmp/host-1.log
  # The request times out on a slow machine. Any prefix of the hand-over must tolerate the restart.
  wait_until sh -c 'grep "drain state changed" /tmp/host-1.log || ! timeout 2 wget -q -O - http://127.0.0.1:7001/healthz'
  kill -STOP "$store_pid"
  run_systemctl --no-block restart wakedisk
  # Outlasts the wait for that request, and the successor's wait for its disks.
  sleep 20
  kill -CONT "$store_pid"
  run_systemctl start wakedisk
  check_jailed_content
  expect_failure grep '^error' /tmp/host-1.log
  ;;
crash)
  kill -STOP "$store_pid"
  dd if=/dev/null of="$file" conv=notrunc,fsync status=none &
  flush_pid=$!
  wait_until grep -q request_wait_answer "/proc/$flush_pid/wchan"
  kill -KILL "$daemon_pid"
  expect_failure wait "$flush_pid"
  wait_until sh -c "! grep $file /proc/mounts"
  kill -CONT "$store_pid"
  wait_until wakedisk list
  expect_failure check_content /tmp/jailed
  ;;
esac
trap - EXIT

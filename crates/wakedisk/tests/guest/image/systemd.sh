# shellcheck shell=dash
# Functions that run the packaged units under systemd. A scenario sources this file first.

# systemd cannot create the mount namespace of a unit on the initial root filesystem.
if [ -z "${HAS_MOVED_ROOT:-}" ]; then
  mount --rbind / /mnt
  cd /mnt || exit
  mount --move . /
  HAS_MOVED_ROOT=1 exec chroot . sh -eu "/$SCENARIO.sh"
fi
# shellcheck source=crates/wakedisk/tests/guest/image/cluster.sh
. /cluster.sh

run_systemctl() {
  nsenter -t "$systemd_pid" -p -m /bin/systemctl --no-ask-password "$@"
}

# The arguments are the units to install. Each service logs to /tmp/UNIT.log, since the image has no journal.
start_systemd() {
  mkdir -p /etc/systemd/system /etc/wakedisk /usr/local/bin /run /var/cache /var/tmp /dev/shm
  mount -t tmpfs run /run
  mount -t tmpfs shm /dev/shm
  # The files that are mounted in the namespace of systemd appear in this one too.
  mount --make-shared /run
  mount -t cgroup2 cgroup /sys/fs/cgroup
  ln -s /bin/wakedisk /usr/local/bin/wakedisk
  printf 'root:x:0:0::/:/bin/sh\nwakedisk:x:900:900::/:/bin/sh\n' >/etc/passwd
  printf 'root:x:0:\nwakedisk:x:900:\n' >/etc/group
  cd /etc/systemd/system || exit
  for unit in "$@"; do
    cp "/files/packaging/$unit" .
    mkdir "$unit.d"
    printf '[Unit]\nDefaultDependencies=no\n' >"$unit.d/image.conf"
    [ "${unit#*.}" != service ] || printf '[Service]\nStandardOutput=append:/tmp/%s.log\n' "$unit" >"$unit.d/log.conf"
  done
  printf '[Unit]\nDefaultDependencies=no\n' >default.target
  env -i container=other unshare -p -f --mount-proc --propagation shared /bin/systemd --system --log-target=null --show-status=no &
  wait_until test -S /run/systemd/private
  # `pidof` would also list a child of systemd that has not executed its program yet.
  systemd_pid=$(ps -o pid,ppid | awk -v parent=$! '$2 == parent { print $1 }')
  wait_until run_systemctl show --property Version
}

get_service_pid() {
  ps -o pid,user | awk '$2 == "wakedisk" { print $1 }'
}

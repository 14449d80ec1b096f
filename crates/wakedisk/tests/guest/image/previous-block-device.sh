# shellcheck shell=dash
# Upgrades and restarts a host of release 0.4.0, `wakedisk-previous`, whose block device has a write in the page cache.
# shellcheck source=crates/wakedisk/tests/guest/image/cluster.sh
. /cluster.sh
set -x

start_previous_host() {
  wakedisk() { exec wakedisk-previous "$@"; }
  start_host 1
  unset -f wakedisk
}

# The arguments are flags.
expect_refused_start() {
  wakedisk host --store s3://wakedisk/test --name host-1 --listen 127.0.0.1:7001 --cache-dir /tmp/cache-1 \
    --socket-dir /tmp/sockets-1 "$@" 2>&1 | grep 'cannot serve the 1 block devices'
}

# Only the host daemon may write dirty pages out.
echo 360000 >/proc/sys/vm/dirty_writeback_centisecs
start_store
start_previous_host
wakedisk-previous create disk --size 1G
device=$(wakedisk-previous wake disk --protocol block-device --json | sed -n 's/.*"device_path": "\(.*\)".*/\1/p')
sleep 10000 <>"$device" &
write_unflushed "$device"

wakedisk upgrade --socket-dir /tmp/sockets-1 2>&1 | grep 'cannot serve the 1 block devices'
expect_refused_start --replace
kill "$host_pid"
wait "$host_pid"
write_unflushed "$device"
expect_refused_start

echo '# The steps that the error names keep the write'
start_previous_host
wakedisk-previous sleep disk
kill "$host_pid"
wait "$host_pid"
start_host 1
wakedisk wake disk --protocol block-device 2>&1 | grep -e '--protocol file'
check_content "$(wake_file disk --write-cache)"
trap - EXIT

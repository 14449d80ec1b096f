# shellcheck shell=dash
# Functions that run a store and hosts on this machine, for scenarios with $HOST_PROGRAMS.

export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=wakedisk-secret AWS_REGION=us-east-1 AWS_ALLOW_HTTP=true
export AWS_ENDPOINT_URL=http://127.0.0.1:9000 WAKEDISK_TOKEN=test-token WAKEDISK_API=http://127.0.0.1:7001
trap 'tail -n 20 /tmp/*.log' EXIT

wait_until() {
  for _ in $(seq 1200); do
    if "$@" >/dev/null 2>&1; then return; fi
    sleep 0.1
  done
  echo "timeout: $*"
  exit 1
}

expect_failure() {
  if "$@"; then
    echo "unexpected success: $*"
    exit 1
  fi
}

# Sets store_pid. The arguments are flags.
# shellcheck disable=SC2120 # The flags are optional.
start_store() {
  wakedisk dev-store --listen 127.0.0.1:9000 --latency 2ms "$@" >/tmp/store.log 2>&1 &
  # shellcheck disable=SC2034 # Scenarios read it.
  store_pid=$!
  wait_until grep http:// /tmp/store.log
}

# Starts the host with the number $1, and sets host_pid. The other arguments are flags.
start_host() {
  local number="$1"
  shift
  : >"/tmp/host-$number.out"
  wakedisk host --store s3://wakedisk/test --name "host-$number" --listen "127.0.0.1:700$number" --cache-size 64M \
    --cache-dir "/tmp/cache-$number" --socket-dir "/tmp/sockets-$number" "$@" >"/tmp/host-$number.out" 2>>"/tmp/host-$number.log" &
  # shellcheck disable=SC2034 # Scenarios read it.
  host_pid=$!
  wait_until grep listening "/tmp/host-$number.out"
}

# Wakes the disk $1 as a file, and prints its path. The other arguments are flags.
wake_file() {
  wakedisk wake --protocol file --json "$@" | sed -n 's/.*"file_path": "\(.*\)".*/\1/p' | grep .
}

# Writes a new /tmp/expected to the start of the file $1.
write_unflushed() {
  dd if=/dev/urandom of=/tmp/expected bs=64k count=4 status=none
  dd if=/tmp/expected of="$1" bs=64k conv=notrunc status=none
}

check_content() {
  dd if="$1" bs=64k count=4 status=none | cmp - /tmp/expected
}

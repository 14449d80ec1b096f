# shellcheck shell=dash
# What a platform does with a microVM's disk, on a temporary cluster of two hosts. The script that sources this file sets
# PROTOCOL, WAKE_FLAGS and SCENARIOS, and defines the VMM's part: boot_guest, release_vmm, announce_size and run_move.
#
# The guest is the one that crates/wakedisk/tests/guest/prepare.sh builds. It prints `committed N.` after each durable
# commit to SQLite and git.

guest_directory=$(dirname "$0")/../../target/guest
GUEST_KERNEL=${GUEST_KERNEL:-$(echo "$guest_directory"/root/boot/vmlinuz-*)}
GUEST_INITRD=${GUEST_INITRD:-$guest_directory/initramfs.cpio}
# shellcheck disable=SC2034 # The VMM's script reads it.
KERNEL_ARGUMENTS='console=ttyS0 rdinit=/init.sh quiet reboot=k panic=-1 no_timer_check'

directory=$(mktemp -d)
console=$directory/console
vm=agent vmm_pid='' store_pid='' host_pids=''
export AWS_ACCESS_KEY_ID=example AWS_SECRET_ACCESS_KEY=wakedisk-secret AWS_REGION=us-east-1 AWS_ALLOW_HTTP=true
WAKEDISK_TOKEN=$(head -c 16 /dev/urandom | md5sum | cut -c 1-32)
export WAKEDISK_TOKEN WAKEDISK_API AWS_ENDPOINT_URL

clean_up() {
  [ "$?" = 0 ] || tail -n 30 "$console" "$directory"/*.log
  set +e
  # shellcheck disable=SC2086 # One argument per process.
  kill -KILL $host_pids "$store_pid" 2>/dev/null
  # The requests to a file would wait for the next daemon.
  awk -v prefix="$directory/host-" 'index($2, prefix) == 1 { print $2 }' /proc/mounts | xargs -r -n 1 umount -f -l
  stop_guest
  wait
  # Outside a tmpfs, these are links to the killed daemons' directories in /dev/shm.
  readlink "$directory"/host-?/journals | xargs -r rm -rf
  rm -rf "$directory"
}

wait_until() {
  for _ in $(seq 600); do
    if "$@" >/dev/null 2>&1; then return; fi
    sleep 0.5
  done
  echo "timeout: $*" >&2
  exit 1
}

# Prints the URL at which the server with the output file $1 listens.
wait_for_url() {
  wait_until grep 'listening on' "$1"
  sed -n 's/^listening on //p' "$1"
}

# Starts the host $1, sets host_pid, and makes it the one that receives commands.
start_host() {
  : >"$directory/$1.out"
  wakedisk host --store s3://wakedisk/example --name "$1" --listen 127.0.0.1:0 --socket-dir "$directory/$1" \
    --cache-dir "$directory/$1.cache" --cache-size 64M >"$directory/$1.out" 2>>"$directory/$1.log" &
  host_pid=$!
  host_pids="$host_pids $host_pid"
  WAKEDISK_API=$(wait_for_url "$directory/$1.out")
}

stop_guest() {
  [ -n "$vmm_pid" ] || return 0
  kill -KILL "$vmm_pid" 2>/dev/null || true
  wait "$vmm_pid" 2>/dev/null || true
  vmm_pid=''
  release_vmm
}

# Wakes the disk on the host $1, and sets disk_path to its socket or file. The other arguments are flags.
wake_disk() {
  # shellcheck disable=SC2086 # One argument per flag.
  wakedisk wake "$vm" --protocol "$PROTOCOL" $WAKE_FLAGS --json --on "$@" >"$directory/attachment.json"
  disk_path=$(jq -r '.file_path // .socket_path' "$directory/attachment.json")
  echo "$vm is awake on $1 at $disk_path"
}

get_commit_count() {
  sed -n 's/.*committed \([0-9]*\)\..*/\1/p' "$console" | tail -n 1 | grep . || echo 0
}

wait_for_two_commits() {
  wait_until grep "committed $(($(get_commit_count) + 2))\." "$console"
  echo "the guest has made $(get_commit_count) commits"
}

start_committing_guest() {
  wake_disk host-0
  boot_guest SCENARIO=commit
  wait_for_two_commits
}

# Boots a guest that checks the filesystem, the databases and the repository, and looks for every reported commit.
verify_commits() {
  local commit_count
  commit_count=$(get_commit_count)
  boot_guest "SCENARIO=verify COMMIT_COUNT=$commit_count"
  wait_until grep 'scenario [pf]' "$console"
  grep -q 'scenario passed' "$console"
  echo "the disk is consistent, and has all $commit_count commits"
}

run_crash() {
  start_committing_guest
  kill -KILL "$host_pid"
  host_pids=${host_pids% *}
  WAKEDISK_API=$(wait_for_url "$directory/host-1.out")
  wake_disk host-1 --force
  # The disk has been woken elsewhere, so the daemon's next start refuses the guest.
  start_host host-0
  stop_guest
  verify_commits
}

run_restart() {
  start_committing_guest
  kill -KILL "$host_pid"
  wait "$host_pid" || true
  host_pids=${host_pids% *}
  start_host host-0
  wait_for_two_commits
  if grep -i 'I/O error' "$console"; then exit 1; fi
  stop_guest
  verify_commits
}

run_upgrade() {
  start_committing_guest
  host_pid=$(wakedisk upgrade --socket-dir "$directory/host-0" --json | jq -er .pid)
  host_pids="${host_pids% *} $host_pid"
  echo "process $host_pid has replaced host-0"
  wait_for_two_commits
  if grep -i 'I/O error' "$console"; then exit 1; fi
  stop_guest
  verify_commits
}

run_resize() {
  wake_disk host-0
  boot_guest SCENARIO=resize
  wait_until grep 'waiting for a resize' "$console"
  wakedisk resize agent 2G >/dev/null
  announce_size
  wait_until grep 'scenario [pf]' "$console"
  grep -q 'scenario passed' "$console"
  stop_guest
  wakedisk sleep agent >/dev/null
  wakedisk export agent "$directory/image" >/dev/null 2>&1
  cmp -n 1048576 "$directory/image" /dev/zero
  echo 'the guest saw the new size, and its discard reached the disk'
}

run_scenario() {
  case "|$SCENARIOS|" in
  *"|${1:-}|"*) ;;
  *) echo "usage: $0 $SCENARIOS" >&2 && rmdir "$directory" && exit 2 ;;
  esac
  trap clean_up EXIT
  wakedisk dev-store --listen 127.0.0.1:0 "${STORE_OPTION:---profile=standard}" >"$directory/store.log" 2>&1 &
  store_pid=$!
  AWS_ENDPOINT_URL=$(wait_for_url "$directory/store.log")
  start_host host-1
  start_host host-0
  wakedisk create agent --size 1G >/dev/null
  "run_$1"
  echo "$1: ok"
}

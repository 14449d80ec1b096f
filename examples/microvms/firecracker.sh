#!/bin/sh
# shellcheck shell=dash
# Firecracker in its jailer, on a file. Run it as root, with wakedisk, firecracker, jailer, curl and jq on PATH.
set -eu
PROTOCOL='file'
SCENARIOS='move|clone|crash|restart|upgrade|resize'
VMM_USER_ID=1000
MEMORY_MIB=384
# `wake --write-cache` requires Writeback. With WRITE_CACHE=false, Firecracker has its default cache type, which offers
# the guest no flush, and the file makes each write durable.
if "${WRITE_CACHE:-true}"; then
  WAKE_FLAGS="--write-cache --user $VMM_USER_ID" CACHE_OPTION='"cache_type": "Writeback",' GUEST_OPTIONS=''
else
  WAKE_FLAGS="--user $VMM_USER_ID" CACHE_OPTION=''
  # Firecracker sends one write at a time, and each waits for the store, so zeroing the journal would take minutes.
  GUEST_OPTIONS='DEVICE_CACHE=through LAZY_JOURNAL_INIT=1 MOUNT_OPTIONS=noinit_itable' STORE_OPTION=--latency=2ms
fi
# shellcheck source=examples/microvms/scenarios.sh
. "$(dirname "$0")/scenarios.sh"
jail=$directory/jails/firecracker/agent/root
memory_path=''

call_api() {
  curl --silent --show-error --fail-with-body --unix-socket "$jail/run/firecracker.socket" -X "$1" "http://localhost$2" -d "$3"
}

start_vmm() {
  mkdir -p "$jail/snapshot" "$directory/snapshot"
  chown "$VMM_USER_ID" "$directory/snapshot"
  cp "$GUEST_KERNEL" "$jail/kernel"
  cp "$GUEST_INITRD" "$jail/initrd"
  mount --bind "$directory/snapshot" "$jail/snapshot"
  # A memory snapshot records the drive's path, which is /drive on every host.
  touch "$jail/drive"
  mount --bind "$disk_path" "$jail/drive"
  touch "$jail/memory"
  [ -z "$memory_path" ] || mount --bind "$memory_path" "$jail/memory"
  jailer --id agent --exec-file "$(command -v firecracker)" --uid "$VMM_USER_ID" --gid "$VMM_USER_ID" \
    --chroot-base-dir "$directory/jails" </dev/null >>"$console" 2>&1 &
  vmm_pid=$!
  wait_until test -S "$jail/run/firecracker.socket"
}

release_vmm() {
  umount "$jail/drive" "$jail/snapshot"
  [ -z "$memory_path" ] || umount "$jail/memory"
  rm -rf "$directory/jails"
}

boot_guest() {
  : >"$console"
  start_vmm
  call_api PUT /machine-config '{"vcpu_count": 1, "mem_size_mib": '$MEMORY_MIB'}'
  call_api PUT /boot-source "{\"kernel_image_path\": \"/kernel\", \"initrd_path\": \"/initrd\",
    \"boot_args\": \"$KERNEL_ARGUMENTS $GUEST_OPTIONS $1\"}"
  # `discard` needs Firecracker 1.17.
  call_api PUT /drives/data '{"drive_id": "data", "path_on_host": "/drive", "is_root_device": false,
    '"$CACHE_OPTION"' "discard": true}'
  call_api PUT /actions '{"action_type": "InstanceStart"}'
}

# Wakes the disk $1 as a file on the host $2, and prints its path. The other arguments are flags.
wake_file() {
  local name="$1"
  shift
  wakedisk wake "$name" --protocol file --json --on "$@" >"$directory/attachment.json"
  jq -er .file_path "$directory/attachment.json"
}

# A microVM has three disks: $vm is its drive, $vm-memory has its memory, and $vm-state has Firecracker's state file with
# the content versions of the other two.
start_movable_guest() {
  wakedisk create "$vm-memory" --size "${MEMORY_MIB}M" >/dev/null
  wakedisk create "$vm-state" --size 16M >/dev/null
  memory_path=$(wake_file "$vm-memory" host-0 --mappable --user "$VMM_USER_ID")
  start_committing_guest
}

# Puts the microVM on the host $1 to sleep with a snapshot of the type $2, and leaves nothing of it outside the bucket.
sleep_guest() {
  call_api PATCH /vm '{"state": "Paused"}'
  call_api PUT /snapshot/create '{"snapshot_type": "'"$2"'", "snapshot_path": "/snapshot/state", "mem_file_path": "/memory"}'
  stop_guest
  memory_path=''
  wakedisk sleep "$vm" --json | jq -er .content_version >"$directory/snapshot/drive-version"
  wakedisk sleep "$vm-memory" --json | jq -er .content_version >"$directory/snapshot/memory-version"
  state_path=$(wake_file "$vm-state" "$1" --write-cache)
  tar -c -C "$directory" snapshot | dd of="$state_path" bs=1M conv=notrunc status=none
  wakedisk sleep "$vm-state" >/dev/null
  rm -r "$directory/snapshot"
  echo "$vm is asleep, with a $2 snapshot"
}

read_state() {
  state_path=$(wake_file "$vm-state" "$1")
  tar -x -C "$directory" -f "$state_path"
  wakedisk sleep "$vm-state" >/dev/null
}

# Resumes the microVM on the host $1. Its memory is loaded on demand.
resume_guest() {
  read_state "$1"
  wake_disk "$1" --if-content-version "$(cat "$directory/snapshot/drive-version")"
  memory_path=$(wake_file "$vm-memory" "$1" --mappable --user "$VMM_USER_ID" \
    --if-content-version "$(cat "$directory/snapshot/memory-version")")
  start_vmm
  call_api PUT /snapshot/load '{"snapshot_path": "/snapshot/state", "resume_vm": true, "track_dirty_pages": true,
    "mem_backend": {"backend_type": "File", "backend_path": "/memory"}}'
  wait_for_two_commits
}

run_move() {
  start_movable_guest
  sleep_guest host-0 Full
  resume_guest host-1
  sleep_guest host-1 Diff
  resume_guest host-0
  stop_guest

  wakedisk sleep "$vm" >/dev/null
  wakedisk wake "$vm" --if-content-version "$(cat "$directory/snapshot/drive-version")" --json 2>/dev/null |
    grep -q content_changed
  echo 'the memory snapshot is now older than the drive, and a second resumption is refused'
  wake_disk host-0
  verify_commits
}

# The forks have the content versions of their parents, and share their data.
run_clone() {
  start_movable_guest
  sleep_guest host-0 Full
  cp "$console" "$directory/parent-console"
  for vm in clone-0 clone-1; do
    stop_guest
    for suffix in '' -memory -state; do
      wakedisk create "$vm$suffix" --from "agent$suffix" >/dev/null
    done
    cp "$directory/parent-console" "$console"
    resume_guest "host-${vm#clone-}"
  done
  stop_guest
  verify_commits
}

announce_size() {
  call_api PATCH /drives/data '{"drive_id": "data", "path_on_host": "/drive"}'
}

run_scenario "$@"

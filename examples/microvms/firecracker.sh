#!/bin/sh
# shellcheck shell=dash
# Firecracker in its jailer, on a file. Run it as root, with wakedisk, firecracker, jailer, curl and jq on PATH.
set -eu
PROTOCOL='file'
VMM_USER_ID=1000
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
  jailer --id agent --exec-file "$(command -v firecracker)" --uid "$VMM_USER_ID" --gid "$VMM_USER_ID" \
    --chroot-base-dir "$directory/jails" </dev/null >>"$console" 2>&1 &
  vmm_pid=$!
  wait_until test -S "$jail/run/firecracker.socket"
}

release_vmm() {
  umount "$jail/drive" "$jail/snapshot"
  rm -rf "$directory/jails"
}

boot_guest() {
  : >"$console"
  start_vmm
  call_api PUT /machine-config '{"vcpu_count": 1, "mem_size_mib": 384}'
  call_api PUT /boot-source "{\"kernel_image_path\": \"/kernel\", \"initrd_path\": \"/initrd\",
    \"boot_args\": \"$KERNEL_ARGUMENTS $GUEST_OPTIONS $1\"}"
  # `discard` needs Firecracker 1.17.
  call_api PUT /drives/data '{"drive_id": "data", "path_on_host": "/drive", "is_root_device": false,
    '"$CACHE_OPTION"' "discard": true}'
  call_api PUT /actions '{"action_type": "InstanceStart"}'
}

save_guest() {
  call_api PATCH /vm '{"state": "Paused"}'
  call_api PUT /snapshot/create '{"snapshot_path": "/snapshot/state", "mem_file_path": "/snapshot/memory"}'
}

restore_guest() {
  start_vmm
  call_api PUT /snapshot/load '{"snapshot_path": "/snapshot/state", "resume_vm": true,
    "mem_backend": {"backend_type": "File", "backend_path": "/snapshot/memory"}}'
}

announce_size() {
  call_api PATCH /drives/data '{"drive_id": "data", "path_on_host": "/drive"}'
}

run_scenario "$@"

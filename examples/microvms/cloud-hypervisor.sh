#!/bin/sh
# shellcheck shell=dash
# Cloud Hypervisor on vhost-user-blk. It needs /dev/kvm, and wakedisk, cloud-hypervisor, ch-remote and jq on PATH.
set -eu
PROTOCOL=vhost-user-blk
WAKE_FLAGS=''
SCENARIOS='move|crash|restart|upgrade|resize'
# shellcheck source=examples/microvms/scenarios.sh
. "$(dirname "$0")/scenarios.sh"
api_socket=$directory/api.sock

start_vmm() {
  cloud-hypervisor --api-socket "$api_socket" "$@" </dev/null >>"$console" 2>&1 &
  vmm_pid=$!
  wait_until ch-remote --api-socket "$api_socket" info
}

release_vmm() {
  rm -f "$api_socket"
}

boot_guest() {
  : >"$console"
  start_vmm --kernel "$GUEST_KERNEL" --initramfs "$GUEST_INITRD" --cmdline "$KERNEL_ARGUMENTS $1" \
    --cpus boot=1 --memory size=384M,shared=on --serial tty --console off \
    --disk "vhost_user=true,socket=$disk_path"
}

save_guest() {
  mkdir "$directory/snapshot"
  ch-remote --api-socket "$api_socket" pause
  ch-remote --api-socket "$api_socket" snapshot "file://$directory/snapshot"
}

restore_guest() {
  # Each wake has a new socket path.
  jq --arg path "$disk_path" '.disks[0].vhost_socket = $path' "$directory/snapshot/config.json" >"$directory/config.json"
  mv "$directory/config.json" "$directory/snapshot/config.json"
  start_vmm --restore "source_url=file://$directory/snapshot"
  wait_until ch-remote --api-socket "$api_socket" resume
}

# wakedisk notifies the VMM itself.
announce_size() { :; }

run_move() {
  start_committing_guest
  save_guest
  stop_guest
  # Store this with the memory snapshot, which is valid only with exactly this content.
  content_version=$(wakedisk sleep agent --json | jq -er .content_version)
  wake_disk host-1 --if-content-version "$content_version"
  restore_guest
  wait_for_two_commits
  stop_guest

  wakedisk sleep agent >/dev/null
  wakedisk wake agent --if-content-version "$content_version" --json 2>/dev/null | grep -q content_changed
  echo 'the memory snapshot is now outdated, and a second resumption is refused'
  wake_disk host-0
  verify_commits
}

run_scenario "$@"

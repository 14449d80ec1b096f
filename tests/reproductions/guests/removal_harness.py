"""Runs a host scenario that can extend the time between the last flush of a block device and the end of its removal."""

from guest_harness import *

FUNCTIONS = r"""
create_device() { wakedisk create "$1" --size 1G >/dev/null; wake_device "$1"; }
# Delays each removal by $1. Without a stacked device, only the check after a removal calls `sync_file_range`.
start_delayed_host() {
  delay=$1
  wakedisk() {
    strace -f --seccomp-bpf -o /dev/null -e trace=sync_file_range -e "inject=sync_file_range:delay_enter=$delay" /bin/wakedisk "$@"
  }
  start_host 1
  unset -f wakedisk
}
check_sleep() {
  if wakedisk sleep "$1"; then return; fi
  cause=$(grep -o '[^:]* during its removal' /tmp/host-1.log)
  echo "VERDICT BUG the sleep of an idle filesystem failed:$cause"
  exit
}
start_store
"""


def run_removal_scenario(script):
    return run_host_scenario(FUNCTIONS + script, timeout=400, programs={"strace": shutil.which("strace")})

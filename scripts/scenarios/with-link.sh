#!/usr/bin/env bash
# Runs a command in a private network namespace whose loopback device is a FIFO link, shaped by the kernel.
# Both directions share the rate, and Unix sockets are not limited. Needs root and iproute2.
set -euo pipefail
if (($# < 2)); then
  echo "usage: $0 RATE|unlimited COMMAND..." >&2
  exit 2
fi
export LINK_DEVICE=lo
# shellcheck disable=SC2016 # The inner shell expands its own arguments.
exec unshare --net bash -c 'ip link set lo up mtu 9000 && "$0" "$1" && exec "${@:2}"' \
  "$(dirname "$(realpath "$0")")/set-link-rate.sh" "$@"

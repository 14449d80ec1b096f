#!/usr/bin/env bash
# Limits what the network device LINK_DEVICE sends, with a drop-tail queue of 20 ms. It serves as a --link-command.
set -euo pipefail
rate=${1:?usage: set-link-rate.sh RATE|unlimited}
device=${LINK_DEVICE:?name the network device, or run under with-link.sh}
if [[ $rate != unlimited ]]; then
  tc qdisc replace dev "$device" root tbf rate "$rate" burst 256k latency 20ms
elif [[ $(tc qdisc show dev "$device") == "qdisc tbf "* ]]; then
  tc qdisc del dev "$device" root
fi

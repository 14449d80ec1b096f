#!/usr/bin/python3
"""K186: after an upgrade in a container, one SIGINT to each process, as from `killall -INT`, must stop the host gracefully.

The forwarded SIGINT counts as the successor's second signal. --control signals only the first process. Needs root.
"""

from host_cluster import run_scenario
from waiting_process_drops_signals import check_stop

run_scenario(lambda is_control: check_stop(is_control, is_interrupt=True))

"""D7 (K65): as in partition_outage_seals_healthy_host.py, but the peer runs 0.3.0.

--control ends the fault after 20 s.
"""

from partition_outage_seals_healthy_host import check_promise
from takeover_harness import run_scenario

run_scenario(lambda is_control: check_promise(is_control, "WAKEDISK_LATEST_RELEASE_BINARY"))

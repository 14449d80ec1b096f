"""K617: a deleted disk cannot be undeleted by its id once its name has been reused often.

docs/lifecycle.md: a deleted disk is kept for `--delete-retention`, and `undelete --id` selects it. A job deletes the disk, and then
creates and deletes 6,000 others under that name. The store has the standard latency for the undelete. With `--control`, the
name is reused 5 times.
"""

# requires: seconds=170 cores=2

import time

from deployment import Deployment, check_block, create_written_disk, describe_result
from harness import run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store = deployment.start_store("store", latency="0")
        host = deployment.start_host("host", store, "--gc-rate=5000")
        data = create_written_disk(host, "job")
        disk_id = host.send_request("GET", "/v1/disks/job")["id"]
        host.run_command("delete", "job")
        for _ in range(5 if is_control else 6000):
            version = host.send_request("PUT", "/v1/disks/job", {"size": 1 << 20})["version"]
            host.send_request("DELETE", "/v1/disks/job", headers={"wakedisk-if-version": version})
        time.sleep(5)
        store.send_request("PUT", "/_control/settings", {"latency": "20ms..200ms"})
        start_time = time.monotonic()
        result = host.try_command("undelete", "job", f"--id={disk_id}", "--as=recovered")
        duration = time.monotonic() - start_time
        state = check_block(host, "recovered", data)
        return state != "intact", f"undelete after {duration:.0f} s: {describe_result(result)}; {state}"


run_reproduction(find_bug)

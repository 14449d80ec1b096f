"""K930: an idle host of 0.5.0 that is paused until `finalize` has succeeded returns, and accepts wakes on format 6.

It can then be neither upgraded in place nor restarted. With `--control`, it returns before the `finalize`, which refuses.
"""

import signal

from deployment import Deployment
from harness import find_release_binary, poll_until, run_reproduction, wait_until

OLD_BINARY = find_release_binary("0.5.0")


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as cluster:
        store = cluster.start_store("store")
        old_host = cluster.start_host("old", store, binary=OLD_BINARY)
        new_host = cluster.start_host("new", store)
        new_host.run_command("create", "db", "--size=8M")
        if is_control:
            exit_status = new_host.try_command("finalize").returncode
            return exit_status == 0, f"finalize exited with {exit_status}"
        old_host.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: new_host.try_command("finalize").returncode == 0, "the finalization")
        old_host.process.send_signal(signal.SIGCONT)
        is_woken = poll_until(lambda: old_host.try_request("POST", "/v1/disks/db/wake", {}).kind == "ok", 15, 1)
        return is_woken, f"the host of 0.5.0 has woken a disk after the finalization: {is_woken}"


if __name__ == "__main__":
    run_reproduction(find_bug)

"""K810: `wake --force --timeout 25s` never takes a disk from a holder whose uploads fail, however often it is repeated.

The store answers the holder's PUTs of packs with 500, so its sleep cannot finish.
With `--log-servers`, the holder has log servers and is cut off from the whole bucket instead, and the timeout is 15 s.
The control has the default timeout.
"""

# requires: seconds=105

import os
import sys
import time

from deployment import Deployment
from harness import MIB, TOKEN, NbdClient, run_reproduction

HAS_LOG_SERVERS = "--log-servers" in sys.argv
TEST_SECONDS = 45 if HAS_LOG_SERVERS else 80


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store, flags = deployment.start_store("store"), ["--no-busy-polling"]
        for zone in "abc" if HAS_LOG_SERVERS else "":
            arguments = [
                "log-server",
                f"--zone={zone}",
                f"--data-dir={deployment.directory / zone}",
                "--capacity=64M",
                flags[0],
            ]
            server = deployment.start_server(zone, arguments, {"WAKEDISK_TOKEN": TOKEN})
            flags.append(f"--log-server=tcp://127.0.0.1:{server.port}")
        holder, other = (deployment.start_host(name, store, *flags) for name in ("holder", "other"))
        holder.run_command("create", "disk", "--size=8M")
        guest = NbdClient(holder, "disk")
        time.sleep(3)
        guest.write_bytes(0, os.urandom(MIB))
        fault = {"kind": "disconnect"} if HAS_LOG_SERVERS else {"kind": "internal_error", "key_contains": "packs/"}
        store.send_request("PUT", "/_control/faults/1", {**fault, "client": "holder"})
        timeout_flags = [] if is_control else ["--timeout=15s" if HAS_LOG_SERVERS else "--timeout=25s"]
        start_time, attempt_count, is_woken = time.monotonic(), 0, False
        while not is_woken and time.monotonic() - start_time < TEST_SECONDS:
            result = other.try_command("wake", "disk", "--force", *timeout_flags)
            attempt_count, is_woken = attempt_count + 1, result.returncode == 0
            assert is_woken or "did not finish" in result.stdout, result.stdout
        return (
            not is_woken,
            f"is_woken={is_woken} after {attempt_count} attempts in {time.monotonic() - start_time:.0f} s",
        )


run_reproduction(find_bug)

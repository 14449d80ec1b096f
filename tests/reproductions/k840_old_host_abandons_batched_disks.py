"""K840: `abandon-log` on release 0.5.0 omits the disks whose entries are in a batch, whose wakes can then fail as `damaged`.

A host wakes a burst of disks, and is lost with two zones of log servers. A host of 0.5.0 starts afterwards, and abandons
the log. The servers return intact. With `--control`, the disks are woken one at a time, so no batch exists.
"""

# requires: seconds=120

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment
from harness import BLOCK_SIZE, MIB, AttachedClient, find_release_binary, run_reproduction
from log_cluster import format_server_flags, start_log_servers, wait_for_members

DISK_COUNT = 24

OLD_BINARY = find_release_binary("0.5.0")


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as cluster, ThreadPoolExecutor(DISK_COUNT) as executor:
        store = cluster.start_store("store", latency="40ms..80ms")
        servers = start_log_servers(cluster, "--capacity=256M")
        flags = format_server_flags(servers)
        holder = cluster.start_host("holder", store, *flags)
        wait_for_members(holder)
        blocks = {f"disk-{index}": os.urandom(BLOCK_SIZE) for index in range(DISK_COUNT)}
        list(executor.map(lambda name: holder.send_request("PUT", f"/v1/disks/{name}", {"size": MIB}), blocks))

        def wake_disk(name: str) -> AttachedClient:
            return AttachedClient(holder.send_request("POST", f"/v1/disks/{name}/wake", {}))

        clients = list((map if is_control else executor.map)(wake_disk, blocks))
        for client, block in zip(clients, blocks.values()):
            client.write_and_flush(0, block)
        for process in [holder.process, servers[0].process, servers[1].process]:
            process.kill()
        for server in servers[:2]:
            server.stop_process(signal.SIGKILL)

        old_host = cluster.start_host("old", store, *flags, binary=OLD_BINARY)
        deadline = time.monotonic() + 60
        while (response := old_host.try_request("POST", "/v1/hosts/holder/abandon-log")).kind == "not_found":
            if time.monotonic() > deadline:
                raise TimeoutError("no takeover of host holder began within 60 s")
            time.sleep(1)
        reported_names = response.require_success()["held_disks"]
        held_count = len(reported_names)
        # The wake of a reported disk would repair the whole log, so only the others are woken, if there are any.
        names = [name for name in blocks if name not in reported_names] or reported_names

        for server in servers[:2]:
            server.start_process()
        new_host = cluster.start_host("new", store, *flags)
        time.sleep(3)

        def check_disk(name: str) -> str:
            response = new_host.try_request("POST", f"/v1/disks/{name}/wake", {"force": True})
            if response.kind != "ok":
                return response.kind
            return "intact" if AttachedClient(response.body).read_bytes(0, BLOCK_SIZE) == blocks[name] else "wrong data"

        results = list(executor.map(check_disk, names))
        if "intact" not in results:
            print(new_host.try_command("accept-checkpoint", names[0]).stdout)
            print(new_host.try_command("accept-checkpoint", names[0], "--discard-flushes").stdout, check_disk(names[0]))
        counts = {result: results.count(result) for result in results}
        is_wrong = held_count != DISK_COUNT or set(counts) != {"intact"}
        return is_wrong, f"abandon-log reported {held_count} of {DISK_COUNT} disks; their wakes: {counts}"


if __name__ == "__main__":
    run_reproduction(find_bug)

"""Forces staggered wakes of forks of a running holder of 0.3.0 whose API does not answer, while `pins/` is silent.

Each wake must succeed. With --control, the store answers. With --reachable, the API answers.
"""

from concurrent.futures import ThreadPoolExecutor
from pending_pin_support import *


def run_test():
    with ThreadPoolExecutor(20) as pool, Cluster() as cluster, socket.create_server(("127.0.0.1", 0)) as listener:
        store = cluster.start_store("--latency=" + os.environ.get("STORE_LATENCY", "150ms"))
        arguments = (
            [] if "--reachable" in sys.argv else [f"--advertise-url=http://127.0.0.1:{listener.getsockname()[1]}"]
        )
        holder = cluster.start_host("holder", store, *arguments, binary_variable=OLD_BINARY)
        create_parent(holder)

        def create_guest(index):
            send_request(holder, "POST", FORKS_PATH, {"name": f"fork{index}"})
            guest = NbdClient(wake_disk(holder, f"fork{index}"), 5)
            flush_blocks(guest, [40])
            return guest

        guests = list(pool.map(create_guest, range(20)))
        host = cluster.start_host("host", store, "--api-timeout=10s")
        if not IS_CONTROL:
            add_fault(store, 1, "drop_request", key_contains="pins/")

        def force_wake(index):
            time.sleep(0.1 * index)
            result = try_request(host, "POST", f"/v1/disks/fork{index}/wake", {"force": True})
            if not isinstance(result, Exception):
                return "woken" if not list_lost_blocks(NbdClient(result), [0, 40]) else "LOST"
            try:
                flush_blocks(guests[index], [41])
                return f"{result.kind}+connected"
            except OSError:
                return f"{result.kind}+ended"

        results = list(pool.map(force_wake, range(20)))
        return set(results) != {"woken"}, str({result: results.count(result) for result in results})


run_main(run_test)

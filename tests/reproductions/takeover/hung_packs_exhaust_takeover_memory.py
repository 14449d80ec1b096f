#!/usr/bin/env python3
"""K53: the failing packs of one takeover must not block the recoverer's other takeovers.

Two hosts are killed in turn. The store never answers the PUTs of one disk's packs. Its 390 MiB are several times
the pool of the default --memory-limit; the first host's options only keep them in the log. No object of the second host's disk is affected. --control leaves the fault out.
"""

from takeover_harness import *

API_TIMEOUT_SECONDS = 60


def write_disk(host, name, flush_count):
    """Creates and wakes the disk `name`, flushes `flush_count` times 3 MiB, and returns its id."""
    disk_id = create_disk(host, name, 512 * MIB)["id"]
    client = NbdClient(wake_disk(host, name))
    for index in range(flush_count):
        client.write(index * 3 * MIB, os.urandom(3 * MIB))
        client.flush()
    return disk_id


def check_promise(is_control):
    with Cluster("--latency=10ms..40ms") as cluster:
        first = cluster.start_host("first", "--log-size-target=8G", "--memory-limit=4G", "--checkpoint-interval=1h")
        recoverer = cluster.start_host("recoverer", f"--api-timeout={API_TIMEOUT_SECONDS}s")
        affected_disk_id = write_disk(first, "affected", 130)
        if not is_control:
            cluster.set_fault(1, kind="drop_request", request_kind="put", key_contains=f"/packs/{affected_disk_id}/")
        first.kill()
        if not wait_until(lambda: "recovering log" in open(recoverer.log_path).read(), 30):
            raise RuntimeError("the first takeover did not begin within 30 s")
        second = cluster.start_host("second")
        write_disk(second, "unaffected", 4)
        second.kill()
        start_time = time.monotonic()
        try:
            wake_disk(recoverer, "unaffected", force=True)
        except ApiError as error:
            print(error)
            return (
                False,
                f"the unaffected disk's wake failed with {error.kind} after {time.monotonic() - start_time:.0f} s",
            )
        return True, f"the unaffected disk woke after {time.monotonic() - start_time:.0f} s"


run_scenario(check_promise)

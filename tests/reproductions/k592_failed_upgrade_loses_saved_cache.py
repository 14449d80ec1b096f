"""K592: after a failed upgrade, a crash discards the whole cache, unless that has grown in between.

A host caches 8 MiB. `host --replace` then fails, because its log stores do not exist, and the running daemon continues. It is
killed and started again, and reads the same 8 MiB from the store. With `--control`, there is no failed upgrade.
"""

import os
import time

from harness import NBD_READ, Cluster, NbdClient, Server, run_reproduction

DATA_SIZE, READ_SIZE = 8 << 20, 256 << 10


def count_reads_of_pass(host: Server, data: bytes) -> int:
    initial_count, client = host.count_pack_reads(), NbdClient(host, "disk")
    for offset in range(0, DATA_SIZE, READ_SIZE):
        if client.send_command(NBD_READ, offset, READ_SIZE) != data[offset : offset + READ_SIZE]:
            raise RuntimeError(f"wrong data at offset {offset}")
    time.sleep(1.5)
    host.run_command("sleep", "disk")
    return host.count_pack_reads() - initial_count


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=10ms")
        host, peer = cluster.start_host("a", store), cluster.start_host("b", store)
        host.run_command("create", "disk", "--size", "16M")
        NbdClient(peer, "disk").write_and_flush(0, data := os.urandom(DATA_SIZE))
        peer.run_command("sleep", "disk")
        get_counts = [count_reads_of_pass(host, data) for _ in range(3)]
        time.sleep(2)
        if not is_control:
            try:
                cluster.start_host(
                    "a", store, "--replace", *(f"--log-store=s3://absent-{index}/log" for index in range(3))
                )
            except RuntimeError:
                pass
            else:
                raise RuntimeError("the upgrade has succeeded, expected a refusal of the log stores")
        time.sleep(3)
        host.process.kill()
        host.process.wait()
        host = cluster.start_host("a", store)
        time.sleep(3)
        final_count = count_reads_of_pass(host, data)
        is_discarded = "discarding the saved cache" in host.log_path.read_text()
        return (
            is_discarded and final_count > 0,
            f"GETs of three passes: {get_counts}; after the crash: {final_count}; is_discarded={is_discarded}",
        )


run_reproduction(find_bug)

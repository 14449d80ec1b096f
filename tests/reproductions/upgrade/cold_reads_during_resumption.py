#!/usr/bin/env python3
"""K377: a graceful restart must resume every disk, even if the cold reads of the first resumed guests use up RLIMIT_NOFILE.

--control uses a limit of 16,384 instead of 1,024. --upgrade runs `wakedisk upgrade` during the reads instead.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from host_cluster import *

IS_UPGRADE = "--upgrade" in sys.argv
IDLE_DISK_COUNT = int(os.environ.get("IDLE_DISK_COUNT", 250))
LATENCY = os.environ.get("LATENCY", "300ms..500ms")
READER_COUNT, DISK_SIZE = 12, 64 * MIB


def start_cold_reads(client):
    offsets = random.Random(1).sample(range(0, DISK_SIZE, 4 * KIB), 4000)
    BackgroundCall(lambda: client.receive_exact(len(offsets) * (16 + 4096)))
    BackgroundCall(
        lambda: client.socket.sendall(b"".join(encode_request(READ, offset, 4096, offset) for offset in offsets))
    )


def reconnect_and_read(attachment):
    wait_until(lambda: os.path.exists(attachment["socket_path"]), 60, 0.005)
    start_cold_reads(NbdClient(attachment))


def check_restart(is_control):
    descriptor_limit = 16384 if is_control else 1024
    prefix = ["prlimit", f"--nofile={descriptor_limit}"]
    with Cluster() as cluster, ThreadPoolExecutor(8) as executor:
        writer = cluster.add_host("writer").start_process()

        def write_disk(name):
            writer.require_response("PUT", f"/v1/disks/{name}", {"size": DISK_SIZE})
            client = NbdClient(writer.wake_disk(name))
            for offset in range(0, DISK_SIZE, 16 * MIB):
                client.write_data(offset, os.urandom(16 * MIB))
            writer.require_response("POST", f"/v1/disks/{name}/sleep")
            return name

        names = list(executor.map(write_disk, [f"cold{index}" for index in range(READER_COUNT)]))
        host = cluster.add_host("a").start_process(prefix=prefix)
        names += executor.map(lambda index: host.create_disk(f"idle{index}")["name"], range(IDLE_DISK_COUNT))
        attachments = list(executor.map(host.wake_disk, names))
        clients = [NbdClient(attachment) for attachment in attachments]
        count_descriptors = lambda: len(os.listdir(f"/proc/{host.pid}/fd"))
        idle_count = count_descriptors()
        if IS_UPGRADE:
            send_request(cluster.store_url, "PUT", "/_control/settings", {"latency": LATENCY})
            upgrade = host.spawn_upgrade()
            time.sleep(float(os.environ.get("READ_DELAY", 1)))
            for client in clients[:READER_COUNT]:
                start_cold_reads(client)
            result = host.finish_upgrade(upgrade, 90)
            reads = [
                BackgroundCall(lambda client=client: client.read_data(0, 4096)) for client in clients[READER_COUNT:]
            ]
            [read.join() for read in reads]
            failure_count = sum(isinstance(read.result, Exception) for read in reads)
            print(
                *[line for line in host.read_log().splitlines() if "Too many" in line and "store" not in line][:3],
                sep="\n",
            )
            return (
                failure_count > 0,
                f"{failure_count} idle guests were disconnected; upgrade returned {str(result)[:600]}",
            )
        require_condition(host.stop_process() and host.process.wait() == 0, "the stop failed")
        send_request(cluster.store_url, "PUT", "/_control/settings", {"latency": LATENCY})
        host.pin_port()
        for attachment in attachments[:READER_COUNT]:
            BackgroundCall(lambda attachment=attachment: reconnect_and_read(attachment))
        host.start_process(prefix=prefix)

        def count_missing_sockets():
            return sum(not os.path.exists(attachment["socket_path"]) for attachment in attachments)

        list_failures = lambda: [line for line in host.read_log().splitlines() if "disk was not resumed" in line]
        wait_until(lambda: count_missing_sockets() <= len(list_failures()), 70, 0.2)
        print(*list_failures()[:2], sep="\n")
        record_count = sum(name.endswith(".resume") for name in os.listdir(host.socket_directory))
        return count_missing_sockets() > 0, (
            f"a host with {idle_count} of {descriptor_limit} descriptors before the stop did not resume "
            f"{count_missing_sockets()} of {len(attachments)} disks; {record_count} resume records remain"
        )


run_scenario(check_restart)

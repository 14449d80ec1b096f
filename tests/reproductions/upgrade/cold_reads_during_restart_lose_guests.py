#!/usr/bin/env python3
"""K363: a graceful restart must resume every disk, even if some guests' cold reads use up RLIMIT_NOFILE for a moment.

The reads run during the stop, or with --resumption during the next start. --control uses a limit of 16,384 instead of 1,024.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from host_cluster import *

IS_RESUMPTION = "--resumption" in sys.argv
IDLE_DISK_COUNT = 250 if IS_RESUMPTION else 8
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
        idle_count = len(os.listdir(f"/proc/{host.pid}/fd"))
        if not IS_RESUMPTION:
            # The default latency shows the bug too, but on a loaded machine the reads then do not always reach the limit.
            send_request(cluster.store_url, "PUT", "/_control/settings", {"latency": "300ms..500ms"})
            for client in clients[:READER_COUNT]:
                start_cold_reads(client)
            is_reached = wait_until(lambda: len(os.listdir(f"/proc/{host.pid}/fd")) >= 1020, 5, 0.005)
            require_condition(is_reached or is_control, "the reads did not use 1,020 descriptors")
        require_condition(host.stop_process(), "the daemon did not exit")
        exit_status = host.process.wait()
        host.pin_port()
        for attachment in attachments[:READER_COUNT] if IS_RESUMPTION else []:
            BackgroundCall(lambda attachment=attachment: reconnect_and_read(attachment))
        host.start_process(prefix=prefix)

        def count_missing_sockets():
            return sum(not os.path.exists(attachment["socket_path"]) for attachment in attachments)

        wait_until(lambda: count_missing_sockets() == 0, 20, 0.2)
        print(*[line for line in host.read_log().splitlines() if "cannot suspend" in line or "not resumed" in line][:1])
        return count_missing_sockets() > 0, (
            f"a host with {idle_count} of {descriptor_limit} descriptors before the reads stopped with status {exit_status}; "
            f"{count_missing_sockets()} of {len(attachments)} disks were not resumed"
        )


run_scenario(check_restart)

"""K807: GC deletes the only copy of a disk's data while its head is rolled back to before a compaction.

The compaction of a sleeping disk writes packs of the next epoch, and deletes the old ones. With the earlier head, `wakedisk gc`
deletes the new packs, although the packs which that head names are missing. Putting the newest head back no longer restores the
disk. With --control, the newest head is put back before GC runs.
"""

import os
import time

from deployment import Deployment, export_disk, write_disk
from harness import MIB, Server, run_reproduction
from s3_client import list_objects, send_s3_request

HEAD_KEY = "heads/db/00000000"


def stop_host(host: Server) -> None:
    host.process.terminate()
    host.process.wait()


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store = deployment.start_store("store")
        host = deployment.start_host("host", store, "--gc-rate=0")
        first, second = os.urandom(8 * MIB), os.urandom(6 * MIB)
        host.run_command("create", "db", "--size", "8M")
        write_disk(host, "db", 0, first)
        host.run_command("snapshot", "create", "db@old")
        write_disk(host, "db", 0, second)
        host.run_command("snapshot", "delete", "db@old")
        host.stop_process()
        earlier_head = send_s3_request(store, "GET", HEAD_KEY)
        host = deployment.start_host("host", store)
        print(host.run_command("gc"), end="")
        time.sleep(3)
        host.run_command("gc")
        host.stop_process()
        newest_head = send_s3_request(store, "GET", HEAD_KEY)
        assert any("/0000000000000003-" in key for key in list_objects(store, "packs/")), "no compaction has run"

        send_s3_request(store, "PUT", HEAD_KEY, earlier_head)
        if is_control:
            send_s3_request(store, "PUT", HEAD_KEY, newest_head)
        host = deployment.start_host("host", store)
        for _ in range(2):
            result = host.try_command("gc")
            print(f"gc exits with {result.returncode}: {result.stdout}", end="")
        host.stop_process()
        send_s3_request(store, "PUT", HEAD_KEY, newest_head)
        try:
            is_intact = (
                export_disk(deployment, deployment.start_host("reader", store), "db") == second + first[6 * MIB :]
            )
        except RuntimeError as error:
            return True, f"with the newest head put back: {str(error).strip()[-150:]}"
        return not is_intact, f"is_intact={is_intact}"


run_reproduction(find_bug)

"""K588: a shortage of descriptors that has ended makes a later crash of the daemon end a guest.

docs/operation.md says that the guests of a host without free descriptors continue, and that a guest continues through a crash
unless `--journal-size` or the tmpfs was full. For one second the daemon can open no descriptor, and the guest writes 2 MiB without
a flush. The daemon crashes 3 s after the shortage. With `--control`, there is no shortage.
"""

import os
import resource
import time

from deployment import Deployment
from harness import MIB, NbdClient, run_reproduction

WRITE_SIZE = 64 << 10


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store = deployment.start_store("store")
        host = deployment.start_host("host", store)
        host.run_command("create", "db", "--size=64M")
        guest, data = NbdClient(host, "db"), os.urandom(2 * MIB)
        guest.write_bytes(32 * MIB, data[:4096])
        guest.flush_writes()
        limits = resource.prlimit(host.process.pid, resource.RLIMIT_NOFILE)
        if not is_control:
            resource.prlimit(host.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        for offset in range(0, len(data), WRITE_SIZE):
            guest.write_bytes(offset, data[offset : offset + WRITE_SIZE])
        time.sleep(1)
        resource.prlimit(host.process.pid, resource.RLIMIT_NOFILE, limits)
        time.sleep(3)
        metrics = [line for line in host.send_request("GET", "/metrics").splitlines() if line[0] != "#"]
        metrics = [line for line in metrics if "journal_overflows" in line or "unprotected" in line]
        host.kill_process()
        host = deployment.start_host("host", store)
        try:
            guest.connect_socket()
            return guest.read_bytes(0, len(data)) != data, f"the guest continues; {metrics}"
        except OSError as error:
            causes = [line[-220:] for line in host.log_path.read_text().splitlines() if "not resumed" in line]
            return True, f"the guest is refused ({error}); {metrics}; {causes}"


run_reproduction(find_bug)

"""K590: two hosts start with one name, and a drain of one then ends a guest that the other has suspended for a restart.

The documents promise that a drain sleeps the disks of that host, and that a guest continues through a graceful restart.
The control gives the hosts different names.
"""

from harness import BLOCK_SIZE, Cluster, NbdClient, run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=5ms..20ms")
        second_name = "other" if is_control else "worker"
        first_host = cluster.start_host("first", store, "--name=worker")
        second_host = cluster.start_host("second", store, f"--name={second_name}")
        second_host.run_command("create", "vm", "--size=16M")
        guest = NbdClient(second_host, "vm", timeout=30)
        guest.write_bytes(0, b"x" * BLOCK_SIZE)
        second_host.process.terminate()
        assert second_host.process.wait() == 0, "the graceful stop failed"
        slept_disks = first_host.run_json_command("drain")["slept_disks"]
        cluster.start_host("second", store, f"--name={second_name}", port=second_host.port)
        try:
            guest.connect_socket()
            guest.flush_writes()
            outcome = "ok"
        except OSError as error:
            outcome = repr(error)
        has_bug = outcome != "ok"
        return has_bug, f"the first host's drain slept {slept_disks}; the second host's guest: {outcome}"


run_reproduction(find_bug)

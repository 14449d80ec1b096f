"""K732: a guest gets old data if an earlier content of its journal and of the journal's count is written back in place.

The guest overwrites a block without a flush, and the daemon is killed. With --control, only the journal is written back.
"""

# requires: seconds=15

from harness import BLOCK_SIZE, Cluster, NbdClient, run_reproduction

OLD_DATA, NEW_DATA = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=2ms")
        host = cluster.start_host("host", store)
        host.run_command("create", "disk", "--size=16M")
        guest = NbdClient(host, "disk", timeout=60)
        guest.write_bytes(0, OLD_DATA)
        paths = (cluster.socket_directory / "host/journals").glob(
            guest.attachment["id"] + (".journal" if is_control else ".*")
        )
        contents = {path: path.read_bytes() for path in paths}
        guest.write_bytes(0, NEW_DATA)
        host.kill_process()
        for path, content in contents.items():
            with path.open("r+b") as file:
                file.write(content)
        cluster.start_host("host", store, port=host.port)
        if not guest.try_reconnect(10):
            return False, "the guest was refused"
        is_stale = guest.read_bytes(0, BLOCK_SIZE) != NEW_DATA
        return is_stale, f"the guest has continued, and is_stale={is_stale}"


run_reproduction(find_bug)

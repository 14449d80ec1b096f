"""K584: in a container, a start with a wrong store ends the guests of the previous graceful stop.

Each daemon runs in a mount namespace with a /dev/shm of its own, as in a container, and `--socket-dir` is on a disk. The
first stops gracefully. The second has a wrong `--store`, and stops gracefully. The third has the right one, and should
serve the disk at its old path. `--control` gives the second daemon the right store. Needs root, for `unshare --mount`.
"""

# requires: seconds=45 root=1

import signal

from harness import Cluster, NbdClient, run_reproduction
from restartable_host import RestartableHost

CONTAINER_PREFIX = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh"]


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        host = RestartableHost(
            cluster,
            "host",
            cluster.start_store("store", "--latency=5ms"),
            socket_directory=cluster.directory / "sockets",
        )
        cluster.command_prefix = CONTAINER_PREFIX
        host.start_process().run_command("create", "disk", "--size=64M")
        client = NbdClient(host, "disk", timeout=60)
        client.write_bytes(0, b"x" * 4096)
        for store_url in ["s3://wakedisk/test" if is_control else "s3://wakedisk/typo", "s3://wakedisk/test"]:
            host.stop_processes(signal.SIGTERM)
            saved_count = len(list(host.socket_directory.glob("*.resume")))
            print(
                f"stopped with exit status {host.process.wait()} and {saved_count} saved headers; starting with {store_url}"
            )
            host.start_process(f"--store={store_url}")
        print(*host.find_log_lines("was not resumed"), sep="\n")
        if client.try_reconnect(10) and client.read_bytes(0, 4096) == b"x" * 4096:
            return False, "the guest has continued"
        return (
            True,
            f"the guest's socket never returned; the disk's state is {host.run_json_command('status', 'disk')['state']}",
        )


run_reproduction(find_bug)

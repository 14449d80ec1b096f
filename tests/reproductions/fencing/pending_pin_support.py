"""Creates a snapshot `first` of the disk `base`, and forks of it."""

from pin_support import *

FORKS_PATH = "/v1/disks/base/snapshots/first/forks"
HEAD_PATH = "/wakedisk/test/heads/fork/00000000"


def create_parent(host):
    fill_disk(host, "base")
    send_request(host, "PUT", "/v1/disks/base/snapshots/first")


def create_pending_fork(cluster, store):
    """Kills a host between the PUT of the head of `fork` and the completion of its pin."""
    proxy = Proxy(store.url)
    host = cluster.start_host("crashing", proxy, "--gc-rate=0")

    def crash_host(method, path, message):
        if method == "PUT" and "/pins/" in path and b"if-match" in message.lower():
            kill_process(host)
        return host.poll() is None

    proxy.handle_request = crash_host
    result = try_request(host, "POST", FORKS_PATH, {"name": "fork"})
    require(wait_until(lambda: host.poll() is not None, 10), f"the host did not crash; the fork returned {result!r}")

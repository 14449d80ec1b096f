"""K10: a conditional forced wake that times out has ended the holder's guest.

The store applies the wake's swap of the head, and the waker gets no response for that head from then on. With --control, the swap
does not reach the store.
"""

from store_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=20ms")
        proxy, is_swap_sent = Proxy(store.url), threading.Event()
        holder, waker = cluster.start_host("holder", store), cluster.start_host("waker", proxy, "--api-timeout=3s")
        version = send_request(holder, "PUT", "/v1/disks/disk", {"size": 64 * MIB})["content_version"]
        client = NbdClient(wake_disk(holder, "disk"), 30)

        def filter_request(method, path, message):
            if method == "PUT" and "/heads/disk" in path:
                is_swap_sent.set()
                return not IS_CONTROL
            return True

        proxy.handle_request = filter_request
        proxy.handle_response = lambda method, path, message: not (is_swap_sent.is_set() and "/heads/disk" in path)
        try:
            wake_disk(waker, "disk", force=True, if_content_version=version)
            raise SetupError("the wake succeeded")
        except ApiError as error:
            require(error.kind == "timeout" and is_swap_sent.is_set(), str(error))
        try:
            flush_blocks(client, [0])
        except OSError as error:
            return True, f"the wake timed out, and the holder's guest got {error!r}"
        return False, "the wake timed out, and the holder's guest continues"


run_main(run_test)

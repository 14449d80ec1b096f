"""L8 (K177): a running host continues on a copy with its last heartbeat and the original's modification times.

It deletes the records that the original needs. The copy is one of the store's files, like a snapshot of its filesystem.
With --control, the host continues on the original.
"""

import shutil

from copy_support import *


def run_test():
    with Cluster() as cluster:
        original_directory, copy_directory = (f"{cluster.directory}/{name}" for name in ["original", "copy"])
        original = cluster.start_store("--latency=2ms", f"--dir={original_directory}", name="main")
        zones = cluster.start_store("--latency=2ms", name="zones")
        flags = [flag for url in LOG_STORE_ARGUMENTS for flag in (url, f"--log-store-endpoint={zones.url}")]
        proxy = Proxy(original.url)
        host = cluster.start_host("host", proxy, *flags, "--checkpoint-interval=10m")
        wait_for_log_stores(host, 3)
        time.sleep(2)
        flush_blocks(NbdClient(wake_disk(host, "disk", 64 * MIB)), BLOCKS)
        time.sleep(2)
        host.send_signal(signal.SIGSTOP)
        # Requests in flight reach the original before it is copied.
        time.sleep(2)
        shutil.copytree(original_directory, copy_directory)
        copy = cluster.start_store("--latency=2ms", f"--dir={copy_directory}", name="copy")
        if not IS_CONTROL:
            proxy.target, old_threads = ("127.0.0.1", int(copy.url.split(":")[-1])), set(threading.enumerate())
            proxy.handle_request = lambda *_: threading.current_thread() not in old_threads
        host.send_signal(signal.SIGCONT)
        send_request(host, "POST", "/v1/disks/disk/sleep")
        time.sleep(10)
        host.terminate()
        host.wait(30)
        reader = cluster.start_host("reader", original, *flags)
        try:
            lost_blocks = list_lost_blocks(NbdClient(wake_disk(reader, "disk", force=True)), BLOCKS)
        except ApiError as error:
            require(error.kind == "damaged", f"the wake failed for another reason: {error}")
            return True, f"the original's disk does not wake: {str(error)[:200]}"
        return bool(lost_blocks), f"the original's disk has lost {len(lost_blocks)} of {len(BLOCKS)} flushed blocks"


run_main(run_test)

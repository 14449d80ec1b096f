"""L8 (K177): a guest flushes after its host was moved to a copy of the main bucket, and the original's disk is damaged.

With --control, the host continues on the original.
"""

from copy_support import *


def run_test():
    with Cluster() as cluster:
        original, copy, zones = [cluster.start_store("--latency=2ms", name=name) for name in ["main", "copy", "zones"]]
        flags = [flag for url in LOG_STORE_ARGUMENTS for flag in (url, f"--log-store-endpoint={zones.url}")]
        proxy = Proxy(original.url)
        host = cluster.start_host("host", proxy, *flags)
        wait_for_log_stores(host, 3)
        time.sleep(2)
        guest = NbdClient(wake_disk(host, "disk", 64 * MIB))
        flush_blocks(guest, BLOCKS)
        time.sleep(2.5)
        host.send_signal(signal.SIGSTOP)
        time.sleep(3)
        copy_bucket(original, copy)
        if not IS_CONTROL:
            proxy.target, old_threads = ("127.0.0.1", int(copy.url.split(":")[-1])), set(threading.enumerate())
            proxy.handle_request = lambda *_: threading.current_thread() not in old_threads
        host.send_signal(signal.SIGCONT)
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline:
            guest.write(MIB, os.urandom(BLOCK_SIZE))
            guest.flush()
            flush_blocks(guest, [40])
            time.sleep(0.05)
        kill_process(host)
        reader = cluster.start_host("reader", original, *flags)
        try:
            lost_blocks = list_lost_blocks(NbdClient(wake_disk(reader, "disk", force=True)), BLOCKS)
        except ApiError as error:
            require(error.kind == "damaged", f"the wake failed for another reason: {error}")
            return True, f"the original's disk does not wake: {str(error)[:200]}"
        return bool(lost_blocks), f"the original's disk has lost {len(lost_blocks)} of {len(BLOCKS)} flushed blocks"


run_main(run_test)

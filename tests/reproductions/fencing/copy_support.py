"""Moves a paused host's endpoint to a copy of the main bucket, and then checks the original."""

from undelete_support import *

BLOCKS = range(30)


def copy_bucket(source, destination):
    for key in list_objects(source, "wakedisk"):
        try:
            body = send_s3_request(source, "GET", f"/wakedisk/{key}")
        except SetupError:
            continue
        send_s3_request(destination, "PUT", f"/wakedisk/{key}", body=body)


def check_original(is_copy_outdated):
    """The recoverer in a current copy is killed, so that only the paused host can be a witness."""
    with Cluster() as cluster:
        original, copy, zones = [cluster.start_store("--latency=2ms", name=name) for name in ["main", "copy", "zones"]]
        flags = [flag for url in LOG_STORE_ARGUMENTS for flag in (url, f"--log-store-endpoint={zones.url}")]
        proxy = Proxy(original.url)
        host = cluster.start_host("host", proxy, *flags)
        wait_for_log_stores(host, 3)
        time.sleep(2)
        guest = NbdClient(wake_disk(host, "disk", 64 * MIB))
        flush_blocks(guest, BLOCKS[:5])
        if is_copy_outdated:
            copy_bucket(original, copy)
            time.sleep(2)
        flush_blocks(guest, BLOCKS[5:])
        host.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        if not is_copy_outdated:
            copy_bucket(original, copy)
        recoverer = cluster.start_host("recoverer", copy, *flags)
        wake_disk(recoverer, "disk", force=True)
        if not is_copy_outdated:
            time.sleep(2)
            kill_process(recoverer)
        if not IS_CONTROL:
            proxy.target, old_threads = ("127.0.0.1", int(copy.url.split(":")[-1])), set(threading.enumerate())
            proxy.handle_request = lambda *_: threading.current_thread() not in old_threads
        host.send_signal(signal.SIGCONT)
        time.sleep(20)
        for process in [host, recoverer]:
            kill_process(process)
        try:
            client = NbdClient(wake_disk(cluster.start_host("reader", original, *flags), "disk", force=True))
            lost_blocks = list_lost_blocks(client, BLOCKS)
        except (ApiError, OSError) as error:
            return True, f"the original's disk is unreadable: {str(error)[:200]}"
        return bool(lost_blocks), f"the original's disk has lost {len(lost_blocks)} of {len(BLOCKS)} flushed blocks"

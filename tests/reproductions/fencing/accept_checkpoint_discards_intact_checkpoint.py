"""D12, R2: a corrupted response makes `accept-checkpoint --discard-flushes` discard an intact interim checkpoint.

The store sends no checksum in GET responses, which docs/store-responses.md allows.
A host with more busy disks than its --put-budget has head swaps for publishes checkpoints in its log's table. It crashes, and
one commit header is damaged. The operator reads the report, and accepts its loss. During the second command, a different bit
flips in each response with the table. The deciding read is not repeated: the disk continues from its older head, irreversibly. The host's settings only scale down a dense
host. --old uses release 0.3.0. With --control, no response is corrupted.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

from fencing_support import *

NAMES = [f"disk-{index}" for index in range(48)]
BINARY_VARIABLE = "WAKEDISK_LATEST_RELEASE_BINARY" if "--old" in sys.argv else "WAKEDISK_BINARY"


def flush_until_disconnected(client):
    try:
        for index in range(1000):
            flush_blocks(client, [index])
            time.sleep(1)
    except OSError:
        pass


def damage_newest_commit(store):
    keys = [
        key for key in list_objects(store, "wakedisk", "test/logs/") if re.search(r"/[0-9a-f]{2}/[0-9a-f]{16}$", key)
    ]
    # Any lane's last slot may be below its floor, so the last slot of each is damaged.
    for key in {key.rpartition("/")[0]: key for key in sorted(keys)}.values():
        commit = bytearray(send_s3_request(store, "GET", f"/wakedisk/{key}"))
        commit[24] ^= 1
        commit[-1] ^= 1  # The trailer would replace the header.
        send_s3_request(store, "PUT", f"/wakedisk/{key}", body=bytes(commit))


def accept_checkpoint(host, name, discard_flushes):
    return send_request(host, "POST", f"/v1/disks/{name}/accept-checkpoint", {"discard_flushes": discard_flushes})


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        arguments = ["--put-budget=20", "--log-size-target=1M"]
        holder = cluster.start_host("holder", store, *arguments, binary_variable=BINARY_VARIABLE)
        clients = [NbdClient(wake_disk(holder, name, 64 * MIB)) for name in NAMES]
        with ThreadPoolExecutor(len(clients)) as executor:
            executor.map(flush_until_disconnected, clients)
            has_interim = wait_until(
                lambda: sum_metric(holder, "interim_checkpoints(_total)?") >= 2 * len(NAMES), 60, 0.5
            )
            kill_process(holder)
        require(has_interim, "the holder wrote too few interim checkpoints in 60 s")
        damage_newest_commit(store)

        proxy = Proxy(store.url)
        peer = cluster.start_host("peer", proxy, binary_variable=BINARY_VARIABLE)
        require(wait_until(lambda: "recovering log" in read_log(peer), 40), "peer did not begin the takeover in 40 s")
        is_corrupted, byte_indices = threading.Event(), itertools.count()

        def handle_response(method, path, message):
            if method != "GET":
                return True
            message = bytearray(re.sub(rb"(?i)\r\nx-amz-checksum-crc64nvme:[^\r]*", b"", message, count=1))
            if is_corrupted.is_set() and "/checkpoints/0" in path:
                message[-20 - next(byte_indices) % 64] ^= 1
            return bytes(message)

        proxy.handle_response = handle_response
        has_timed_out = False
        for name in NAMES[::4]:
            is_corrupted.clear()
            report = accept_checkpoint(peer, name, False)
            if not IS_CONTROL:
                is_corrupted.set()
            if has_timed_out:
                threading.Timer(2, is_corrupted.clear).start()
            try:
                result = accept_checkpoint(peer, name, True)
            except ApiError as error:
                # The host may wait for an intact response. The fault then ends, and lasts 2 s for each later disk.
                require(
                    '"timeout"' in str(error) and not (has_timed_out or IS_CONTROL), f"the discard failed with {error}"
                )
                has_timed_out = True
                is_corrupted.clear()
                result = accept_checkpoint(peer, name, True)
            reported_count, discarded_count = (response["loss"]["known_flush_count"] for response in (report, result))
            print(f"{name}: the report has generation {report['generation']}, the result {result['generation']}")
            blocks = range(result["generation"] + discarded_count)
            lost_count = len(list_lost_blocks(NbdClient(wake_disk(peer, name)), blocks))
            if lost_count > reported_count:
                return True, f"{name} lost {lost_count} flushes, but the report had known_flush_count={reported_count}"
        return False, "each disk lost only the reported flushes"


run_main(run_test)

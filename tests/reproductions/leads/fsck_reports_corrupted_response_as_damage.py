"""`fsck --verify-data` reports an intact commit object as damaged after one corrupted response with its records.

The proxy flips one bit in the first ranged GET of a commit's records. With --control, no response is corrupted.
"""

from store_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        proxy, corrupted_paths = Proxy(store.url), []
        holder, checker = cluster.start_host("holder", store), cluster.start_host("checker", proxy)
        flush_blocks(NbdClient(wake_disk(holder, "disk", 64 * MIB)), range(3))

        def handle_response(method, path, message):
            header, _, body = message.partition(b"\r\n\r\n")
            is_record_read = re.search(rb"(?i)content-range: bytes [1-9]", header) and len(body) > BLOCK_SIZE
            if IS_CONTROL or corrupted_paths or "/logs/" not in path or not is_record_read:
                return True
            corrupted_paths.append(path)
            corrupted_message = bytearray(message)
            corrupted_message[-100] ^= 1
            return bytes(corrupted_message)

        proxy.handle_response = handle_response
        status, output = run_command(checker, "fsck", "--verify-data")
        require(IS_CONTROL or corrupted_paths, "fsck read no record")
        require(run_command(checker, "fsck", "--verify-data")[0] == 0, "the second fsck failed")
        return status != 0, f"the first fsck exited with {status}: {output.splitlines()[0]}"


run_main(run_test)

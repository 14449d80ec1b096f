"""G8, R1: one bit that is flipped in transit in one listing of a lane makes `fsck` collect every slot number up to the
corrupted one. The host allocates memory until it dies, which ends its guests and loses their unflushed writes.

Default settings. The script limits the host's address space to 2 GiB above its current size, to protect the machine.
With --low-digit, the bit is in the second digit from the right, and `fsck` reports intact data as missing.
With --control, no bit is flipped.
"""

import resource

from store_support import *

DIGIT_INDEX = 1 if "--low-digit" in sys.argv else 10
ADDRESS_SPACE_MARGIN = 2048 * MIB


def get_memory_bytes(process, field):
    with open(f"/proc/{process.pid}/status") as status:
        return int(re.search(rf"{field}:\s*(\d+)", status.read())[1]) << 10


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=20ms")
        proxy, corrupted_paths, lock = Proxy(store.url), [], threading.Lock()
        host = cluster.start_host("host", proxy)

        def handle_response(method, path, message):
            if not re.search(r"prefix=test/logs/\w+/[0-9a-f]{2}/", path) or b"</Key>" not in message:
                return True
            index = message.rindex(b"</Key>") - 1 - DIGIT_INDEX
            with lock:
                if corrupted_paths or message[index : index + 1] != b"0":
                    return True
                corrupted_paths.append(path)
            return message[:index] + (b"0" if IS_CONTROL else b"1") + message[index + 1 :]

        guest = NbdClient(wake_disk(host, "disk", 64 * MIB))
        flush_blocks(guest, range(20))
        guest.write(20 * BLOCK_SIZE, create_block(20))
        limit = get_memory_bytes(host, "VmSize") + ADDRESS_SPACE_MARGIN
        resource.prlimit(host.pid, resource.RLIMIT_AS, (limit, limit))
        resource.prlimit(host.pid, resource.RLIMIT_CORE, (0, 0))
        proxy.handle_response = handle_response
        exit_status, output = run_command(host, "fsck")
        print(output[-600:])
        require(corrupted_paths, "fsck listed no lane")
        if wait_until(lambda: host.poll() is not None, 2):
            cause = re.findall("memory allocation.*", read_log(host))
            return True, f"the host ended with returncode={host.returncode} and its guest was disconnected: {cause}"
        require(not list_lost_blocks(guest, range(21)), "the guest read other data")
        return exit_status != 0, f"fsck of an intact bucket has exit_status={exit_status}"


run_main(run_test)

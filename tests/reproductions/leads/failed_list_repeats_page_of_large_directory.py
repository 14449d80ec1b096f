"""K336 after a name with 1,000 keys or more: the page takes four LISTs in one retry attempt, so one failure repeats all.
`list --after vm` must succeed while a proxy closes the connection of 60% of the LISTs of heads.

With --control, the directory of `vm` has fewer than 1,000 keys.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from store_support import *

INCARNATION_COUNT, COMMAND_COUNT = 300 if IS_CONTROL else 560, 10


def run_test():
    with Cluster() as cluster, ThreadPoolExecutor(COMMAND_COUNT) as executor:
        store = cluster.start_store("--profile=0")
        proxy = Proxy(store.url)
        host = cluster.start_host("host", proxy)
        for _ in range(INCARNATION_COUNT):
            send_request(host, "PUT", "/v1/disks/vm", {"size": MIB})
            send_request(host, "POST", "/v1/disks/vm/purge", {})
        send_request(host, "PUT", "/v1/disks/web", {"size": MIB})
        key_count = len(list_objects(store, "wakedisk", "test/heads/vm/"))
        require((key_count < 1000) == IS_CONTROL, f"heads/vm/ has {key_count} keys")
        proxy.handle_request = lambda _, path, __: not ("prefix=test/heads/" in path and random.random() < 0.6)
        results = executor.map(lambda _: run_command(host, "list", "--after=vm"), range(COMMAND_COUNT))
        errors = [output for status, output in results if status]
        return len(errors) >= COMMAND_COUNT / 2, f"{key_count=}: {len(errors)} of {COMMAND_COUNT} failed: {errors[:1]}"


run_main(run_test)

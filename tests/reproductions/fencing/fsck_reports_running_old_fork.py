"""G8 (K295): `fsck` reports the pin of a fork that a host of 0.3.0 is still creating.

The PUT of the fork's head is delayed while `fsck` runs. The fork then succeeds. With --control, the forking host runs the release
under test.
"""

from pin_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        proxy, is_held, is_released = Proxy(store.url), threading.Event(), threading.Event()
        host = cluster.start_host("new", store, *GC_ARGUMENTS)
        old_host = cluster.start_host("old", proxy, binary_variable="WAKEDISK_BINARY" if IS_CONTROL else OLD_BINARY)
        fill_disk(host, "base")
        send_request(host, "PUT", "/v1/disks/base/snapshots/first")

        def hold_request(method, path, _):
            if method == "PUT" and "/heads/fork/" in path:
                is_held.set()
                is_released.wait()
            return True

        proxy.handle_request = hold_request
        results, fork_request = [], ("POST", "/v1/disks/base/snapshots/first/forks", {"name": "fork"})
        thread = threading.Thread(target=lambda: results.append(try_request(old_host, *fork_request)), daemon=True)
        thread.start()
        require(is_held.wait(30), "the fork has sent no PUT of its head")
        started_at = time.monotonic()
        problems = list_problems(host)
        print(f"the PUT was held for {time.monotonic() - started_at:.2f} s")
        is_released.set()
        thread.join()
        require(isinstance(results[0], dict) and not list_problems(host), f"the fork returned {results[0]}")
        return bool(problems), f"problems={problems}"


run_main(run_test)

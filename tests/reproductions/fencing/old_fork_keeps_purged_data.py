"""G3, S9, G8 (K294): GC never releases the pin of a fork that release 0.3.0 did not finish.

The store answers slowly, and SIGTERM stops a host of 0.3.0 for its upgrade while it creates a fork. After the upgrade, `fsck` fails
and the packs of the purged parent are never erased. With --control, the stopped host runs the release under test.
"""

from pin_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        proxy, is_pinned = Proxy(store.url), threading.Event()
        old_host = cluster.start_host("old", proxy, binary_variable="WAKEDISK_BINARY" if IS_CONTROL else OLD_BINARY)
        fill_disk(old_host, "base")
        send_request(old_host, "PUT", "/v1/disks/base/snapshots/first")

        def delay_response(method, path, _):
            if method == "PUT" and "/pins/" in path:
                is_pinned.set()
                time.sleep(float(os.environ.get("PIN_DELAY", 8)))
            return True

        proxy.handle_response = delay_response
        fork_request = ("POST", "/v1/disks/base/snapshots/first/forks", {"name": "fork"})
        threading.Thread(target=try_request, args=(old_host, *fork_request), daemon=True).start()
        require(is_pinned.wait(30), "the fork has created no pin")
        old_host.terminate()
        print("exit status", old_host.wait(60))

        host = cluster.start_host("new", store, *GC_ARGUMENTS)
        send_request(host, *fork_request)
        pin_keys = [problem.split()[2] for problem in list_problems(host) if problem.startswith("the pin ")]
        run_job(host, "/v1/fsck", {"release_pins": pin_keys})
        problems = list_problems(host)
        purge_all_disks(host)
        collect_garbage(host, 8)
        keys = list_keys(store, "packs", "pins")
        return bool(
            keys or problems
        ), f"problems={problems}; {len(keys)} packs and pins remain after the purge of all disks"


run_main(run_test)

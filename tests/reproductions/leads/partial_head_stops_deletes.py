"""K373: MinIO with four drives and a host crash together during the swap of a head, and two drives keep the new version. GETs then
return either version. A surviving host that sees both takes the bucket for restored, and sends no DELETE until its restart.

The script creates that state by putting back two drives' previous copies. Needs `minio` on PATH. With --control, all drives keep the new version.
"""

from option_support import *


def run_test():
    with Cluster() as cluster:
        store = start_minio(cluster, drive_count=4)
        proxy = Proxy(store.url)
        writer = cluster.start_host("writer", proxy, environment=ENVIRONMENT)
        host = cluster.start_host("host", store, environment=ENVIRONMENT)
        names = [f"disk{index}" for index in range(6)]
        pairs = dict(zip(names, [(1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)]))
        for name in names:
            send_request(writer, "PUT", f"/v1/disks/{name}", {"size": MIB})
        files = {}
        for key in list_objects(store, "wakedisk", "test/heads/"):
            name = re.search(r"disk\d", key)[0]
            for drive in pairs[name]:
                path = f"{cluster.directory}/data/{drive}/wakedisk/{key}/xl.meta"
                files[path] = open(path, "rb").read()
        swapped_paths = set()

        def hold_response(method, path, _):
            if method == "PUT" and "/heads/" in path:
                swapped_paths.add(path)
                time.sleep(60)
            return True

        proxy.handle_response = hold_response
        for name in names:
            threading.Thread(target=run_command, args=(writer, "label", name, "a=b"), daemon=True).start()
        require(wait_until(lambda: len(swapped_paths) == len(names), 10), "the heads were not swapped")
        kill_process(writer), kill_process(store)
        for path, content in () if IS_CONTROL else files.items():
            with open(path, "wb") as file:
                file.write(content)
        time.sleep(2)
        store = start_minio(cluster, store.url.removeprefix("http://"), drive_count=4)
        for _ in range(5):
            print(
                "".join(str(len(send_request(host, "GET", f"/v1/disks/{name}").get("labels") or {})) for name in names)
            )
        flush_blocks(NbdClient(wake_disk(host, "garbage", MIB)), range(8))
        send_request(host, "POST", "/v1/disks/garbage/sleep", {})
        send_request(host, "POST", "/v1/disks/garbage/purge", {})
        time.sleep(15)
        status, output = run_command(host, "gc")
        return status != 0, f"gc exited with {status}: {output[-300:]!r}"


run_main(run_test)

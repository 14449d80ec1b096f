"""The store rejects the DELETE of a disk's packs once. 30 s later, an operator replaces that head by an earlier copy, which the host should have forgotten
after 10 heartbeats. No request fails after that. With --control, the store rejects nothing."""

from option_support import *

BODY = b"<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store()
        proxy, rejections = Proxy(store.url), []
        host = cluster.start_host("host", proxy, "--checkpoint-interval=2s")
        busy = NbdClient(wake_disk(host, "busy", MIB))

        def write_disk():
            client = NbdClient(wake_disk(host, "disk"))
            client.write(0, os.urandom(MIB))
            client.flush()
            send_request(host, "POST", "/v1/disks/disk/sleep", {})

        def handle_request(method, path, message):
            if "delete" in path and b"/packs/" + disk_id.encode() in message and not IS_CONTROL and not rejections:
                rejections.append(path)
                return b"HTTP/1.1 403 Forbidden\r\nContent-Length: %d\r\n\r\n" % len(BODY) + BODY
            return True

        send_request(host, "PUT", "/v1/disks/disk", {"size": MIB})
        write_disk()
        disk_id = send_request(host, "GET", "/v1/disks/disk")["id"]
        require(run_command(host, "snapshot", "create", "disk@old")[0] == 0, "no snapshot")
        write_disk()
        time.sleep(3)
        proxy.handle_request = handle_request
        require(run_command(host, "snapshot", "delete", "disk@old")[0] == 0, "the snapshot was not deleted")
        (key,) = list_objects(store, "wakedisk", "test/heads/disk/0")
        backup = send_s3_request(store, "GET", f"/wakedisk/{key}")
        for index in range(5):
            run_command(host, "label", "disk", f"a={index}")
        print(run_command(host, "gc"), rejections)
        for _ in range(get_option("delay", 30)):
            flush_blocks(busy, [0])
            time.sleep(1)
        send_s3_request(store, "PUT", f"/wakedisk/{key}", body=backup)
        send_request(host, "POST", "/v1/disks/disk/purge", {})
        status, output = run_command(host, "gc")
        return status != 0, f"{len(rejections)=} gc exited with {status}: {output[-200:]!r}"


run_main(run_test)

"""R4, U6: `upgrade` makes a host ignore its credentials file and return to the keys that it was started with. The guests
stall once those are revoked.

The environment has the same key as the file at start, so the file is used. It is rotated, the host is upgraded, and the
first key is revoked. A proxy answers for the revoked key. With --control, there is no upgrade. With --restart,
the host is restarted instead. With --released, it starts as the latest release.
"""

from rotation_support import *

BODY = b"<Error><Code>InvalidAccessKeyId</Code><Message>The key does not exist.</Message></Error>"
REJECTION = b"HTTP/1.1 403 Forbidden\r\nx-amz-request-id: 1\r\ncontent-length: %d\r\n\r\n%s" % (len(BODY), BODY)


def run_test():
    with Cluster() as cluster:
        proxy, path = Proxy(cluster.start_store("--latency=2ms").url), f"{cluster.directory}/credentials"
        key_ids, revoked_ids = [], set()

        def handle_request(method, path, message):
            key_ids.append(re.search(rb"Credential=(\w+)/", message)[1].decode())
            return REJECTION if key_ids[-1] in revoked_ids else True

        proxy.handle_request = handle_request
        write_credentials(path, "first", SECRET)
        environment = {"AWS_ACCESS_KEY_ID": "first", "AWS_SHARED_CREDENTIALS_FILE": path}
        host = cluster.start_host("host", proxy, environment=environment, binary_variable=PREDECESSOR_VARIABLE)
        client = NbdClient(wake_disk(host, "disk", MIB), timeout=15)
        write_credentials(path, "second", SECRET)
        require(wait_until(lambda: key_ids[-1] == "second", 10), "the host did not use the rotated keys")
        if "--restart" in sys.argv and not IS_CONTROL:
            send_request(host, "POST", "/v1/disks/disk/sleep")
            host.terminate()
            host.wait(60)
            host = cluster.start_host("host", proxy, environment=environment)
            client = NbdClient(wake_disk(host, "disk"), timeout=15)
        elif not IS_CONTROL:
            status, output = run_command(host, "upgrade", f"--socket-dir={cluster.directory}/host")
            print("upgrade:", output)
            require(status == 0, "the upgrade failed")
            time.sleep(3)
        flush_blocks(client, range(5))
        key_id = key_ids[-1]
        revoked_ids.add("first")
        try:
            flush_blocks(client, range(5, 10))
        except TimeoutError:
            print(run_command(host, "status", "disk")[1])
            return True, f"the host signs with the key {key_id!r}, and a flush stalled for 15 s after its revocation"
        return False, f"the host signs with the key {key_id!r}, and flushes continue"


run_main(run_test)

"""R4, U6: the new keys may use the main bucket but not the log stores, for which the host keeps its previous keys.
`upgrade` succeeds, and the new process, which has only the new keys, cannot take over a host that has log stores.

A proxy denies the new key. With --control, there is no upgrade.
"""

from rotation_support import *

BODY = b"<Error><Code>AccessDenied</Code></Error>"
DENIAL = b"HTTP/1.1 403 Forbidden\r\nx-amz-request-id: 1\r\ncontent-length: %d\r\n\r\n%s" % (len(BODY), BODY)


def run_test():
    with Cluster() as cluster:
        proxy, path = Proxy(cluster.start_store("--latency=20ms").url), f"{cluster.directory}/credentials"
        proxy.handle_request = lambda _, path, message: (
            DENIAL if "--x-s3" in path.split("/")[1] and b"Credential=second/" in message else True
        )
        write_credentials(path, "first", SECRET)
        environment = {"AWS_ACCESS_KEY_ID": None, "AWS_SECRET_ACCESS_KEY": None, "AWS_SHARED_CREDENTIALS_FILE": path}
        holder = cluster.start_host("holder", proxy, *LOG_STORE_ARGUMENTS)
        host = cluster.start_host("host", proxy, environment=environment)
        wait_for_log_stores(holder, 3)
        flush_blocks(NbdClient(wake_disk(holder, "disk", 64 * MIB)), range(10))
        write_credentials(path, "second", SECRET)
        require(wait_until(lambda: "loaded new object store" in read_log(host), 10), "the new keys were not loaded")
        if not IS_CONTROL:
            print("upgrade:", run_command(host, "upgrade", f"--socket-dir={cluster.directory}/host"))
        kill_process(holder)
        try:
            client = NbdClient(wake_disk(host, "disk", force=True))
        except ApiError as error:
            return True, f"the takeover failed: {str(error)[:300]}"
        lost_blocks = list_lost_blocks(client, range(10))
        return bool(lost_blocks), f"the takeover succeeded, and lost {len(lost_blocks)} blocks"


run_main(run_test)

"""U6, R4: 0.3.0 ignores a credentials file if the environment has another key. `upgrade` succeeds, signs with the file's
key, and discards that of the environment. The file's key may not use the log stores, so a takeover fails.

With --revoke, the file's key may do everything, and is revoked after the upgrade. With --control, the variable is not set.
With --released, the host starts as the latest release.
"""

from rotation_support import *

BODY = b"<Error><Code>AccessDenied</Code></Error>"
DENIAL = b"HTTP/1.1 403 Forbidden\r\nx-amz-request-id: 1\r\ncontent-length: %d\r\n\r\n%s" % (len(BODY), BODY)


def run_test():
    with Cluster() as cluster:
        proxy, path = Proxy(cluster.start_store("--latency=20ms").url), f"{cluster.directory}/credentials"
        is_revocation, is_revoked = "--revoke" in sys.argv, False

        def handle_request(method, path, message):
            is_denied = is_revoked if is_revocation else "--x-s3" in path.split("/")[1]
            return DENIAL if is_denied and b"Credential=other/" in message else True

        proxy.handle_request = handle_request
        write_credentials(path, "other", SECRET)
        environment = {} if IS_CONTROL else {"AWS_SHARED_CREDENTIALS_FILE": path}
        holder = cluster.start_host("holder", proxy, *LOG_STORE_ARGUMENTS)
        host = cluster.start_host("host", proxy, environment=environment, binary_variable=PREDECESSOR_VARIABLE)
        wait_for_log_stores(holder, 3)
        flush_blocks(NbdClient(wake_disk(holder, "disk", 64 * MIB)), range(10))
        client = NbdClient(wake_disk(host, "local", MIB), timeout=20)
        status, output = run_command(host, "upgrade", f"--socket-dir={cluster.directory}/host")
        require(status == 0, output)
        if is_revocation:
            is_revoked = True
            try:
                flush_blocks(client, range(10))
            except TimeoutError:
                return True, "a flush stalled for 20 s, although the environment's key is valid"
            return False, "flushes continue"
        kill_process(holder)
        try:
            client = NbdClient(wake_disk(host, "disk", force=True))
        except ApiError as error:
            return True, f"the takeover failed: {str(error)[:300]}"
        lost_blocks = list_lost_blocks(client, range(10))
        return bool(lost_blocks), f"the takeover succeeded, and lost {len(lost_blocks)} blocks"


run_main(run_test)

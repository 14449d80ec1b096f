"""U2, U9: 0.3.0 ignores a credentials file if the environment has another key. After a restart, the host signs with the
file's key and sends its session token. With --tenant, the store answers that key with NoSuchBucket, as one with a bucket
namespace for each tenant does, and the host does not start. With --control, the variable is not set.
"""

from rotation_support import *

BODY = b"<Error><Code>NoSuchBucket</Code></Error>"
NO_BUCKET = b"HTTP/1.1 404 Not Found\r\nx-amz-request-id: 1\r\ncontent-length: %d\r\n\r\n%s" % (len(BODY), BODY)


def run_test():
    with Cluster() as cluster:
        proxy, path = Proxy(cluster.start_store("--latency=2ms").url), f"{cluster.directory}/credentials"
        token_flags = []

        def handle_request(method, path, message):
            token_flags.append(b"other-session-token" in message)
            return NO_BUCKET if "--tenant" in sys.argv and token_flags[-1] else True

        proxy.handle_request = handle_request
        keys = "aws_access_key_id=other\naws_secret_access_key=other-secret\naws_session_token=other-session-token\n"
        replace_file(path, f"[default]\n{keys}")
        environment = {} if IS_CONTROL else {"AWS_SHARED_CREDENTIALS_FILE": path}
        host = cluster.start_host(
            "host", proxy, environment=environment, binary_variable="WAKEDISK_LATEST_RELEASE_BINARY"
        )
        flush_blocks(NbdClient(wake_disk(host, "disk", MIB)), range(5))
        host.terminate()
        host.wait(60)
        require(not any(token_flags), "0.3.0 used the file")
        token_flags.clear()
        try:
            host = cluster.start_host("host", proxy, environment=environment)
        except SetupError as error:
            return True, str(error)
        flush_blocks(NbdClient(wake_disk(host, "second-disk", MIB)), range(50))
        return any(token_flags), f"{sum(token_flags)} of {len(token_flags)} requests had the file's session token"


run_main(run_test)

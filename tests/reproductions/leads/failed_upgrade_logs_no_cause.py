"""U7: a refused upgrade of 0.3.0 says "its log says why", but the new process is killed before it logs the cause.

The credentials file is invalid. With --token, the token file may be truncated instead. With --control, the predecessor is
of this release.
"""

from rotation_support import *

ATTEMPT_COUNT = 20


def run_test():
    with Cluster() as cluster:
        store, path = cluster.start_store("--latency=2ms"), f"{cluster.directory}/file"
        variable = "WAKEDISK_BINARY" if IS_CONTROL else "WAKEDISK_LATEST_RELEASE_BINARY"
        if "--token" in sys.argv:
            replace_file(path, f"{TOKEN}\n")
            host = cluster.start_host("host", store, f"--token-file={path}", binary_variable=variable)
            cause = "error: cannot replace the running host: cannot use --token-file"
        else:
            write_credentials(path, "host", SECRET)
            environment = {"AWS_ACCESS_KEY_ID": None, "AWS_SHARED_CREDENTIALS_FILE": path}
            host = cluster.start_host("host", store, environment=environment, binary_variable=variable)
            cause = "error: cannot use"
        replace_file(path, f"other-token\n{TOKEN}" if "--token" in sys.argv else "")
        for _ in range(ATTEMPT_COUNT):
            require(
                run_command(host, "upgrade", f"--socket-dir={cluster.directory}/host")[0] != 0, "the upgrade succeeded"
            )
            time.sleep(0.3)
        time.sleep(2)
        cause_count = read_log(host).count(cause)
        print(read_log(host)[-400:])
        return cause_count < ATTEMPT_COUNT, f"the log has the cause of {cause_count} of {ATTEMPT_COUNT} failed upgrades"


run_main(run_test)

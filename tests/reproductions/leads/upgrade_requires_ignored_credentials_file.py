"""U6: a host whose keys are in the environment, and whose AWS_SHARED_CREDENTIALS_FILE is unusable, cannot be upgraded.

The file is /dev/null; with --missing, it does not exist; with --revoked, it has a key that the store rejects.
With --control, the variable is not set. With --released, the host starts as the latest release.
"""

from rotation_support import *


def run_test():
    with Cluster() as cluster:
        store, path = cluster.start_store("--latency=2ms"), f"{cluster.directory}/credentials"
        if "--revoked" in sys.argv:
            write_credentials(path, "revoked", "revoked-secret")
        elif "--missing" not in sys.argv:
            path = "/dev/null"
        environment = {} if IS_CONTROL else {"AWS_SHARED_CREDENTIALS_FILE": path}
        host = cluster.start_host("host", store, environment=environment, binary_variable=PREDECESSOR_VARIABLE)
        client = NbdClient(wake_disk(host, "disk", MIB), timeout=15)
        flush_blocks(client, range(5))
        status, output = run_command(host, "upgrade", f"--socket-dir={cluster.directory}/host")
        flush_blocks(client, range(5, 10))
        require(not list_lost_blocks(client, range(10)), "blocks were lost")
        errors = [line[:260] for line in read_log(host).splitlines() if line.lower().startswith("error")]
        return status != 0, f"the upgrade exited with {status}: {output[:150]} {errors}"


run_main(run_test)

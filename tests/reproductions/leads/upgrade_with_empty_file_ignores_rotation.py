"""R4 (K324): the credentials file is empty during an upgrade from 0.3.0. The host must use the key of a later rotation.

`AWS_ACCESS_KEY_ID` names the file's first key. The upgrade may be refused. With --control, the file stays valid.
"""

from rotation_support import *


def run_test():
    with Cluster() as cluster:
        proxy, path = Proxy(cluster.start_store("--latency=2ms").url), f"{cluster.directory}/credentials"
        key_ids = []

        def record_key_id(method, path, message):
            key_ids.append(re.search(rb"Credential=(\w+)/", message)[1].decode())
            return True

        proxy.handle_request = record_key_id
        write_credentials(path, "first", SECRET)
        environment = {"AWS_ACCESS_KEY_ID": "first", "AWS_SHARED_CREDENTIALS_FILE": path}
        host = cluster.start_host(
            "host", proxy, environment=environment, binary_variable="WAKEDISK_LATEST_RELEASE_BINARY"
        )
        client = NbdClient(wake_disk(host, "disk", MIB))
        if not IS_CONTROL:
            replace_file(path, "")
        upgrade_status, output = run_command(host, "upgrade", f"--socket-dir={cluster.directory}/host")
        require(upgrade_status == 0 or not IS_CONTROL, f"the upgrade failed: {output}")
        write_credentials(path, "second", SECRET)

        def is_rotated_key_used():
            flush_blocks(client, [0])
            return key_ids[-1] == "second"

        is_rotated = wait_until(is_rotated_key_used, 15, 0.5)
        return not is_rotated, f"{upgrade_status=}; after the rotation, the host signs with the key {key_ids[-1]!r}"


run_main(run_test)

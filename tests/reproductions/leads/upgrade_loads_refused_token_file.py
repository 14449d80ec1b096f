"""T4, U7: `upgrade` succeeds with a possibly truncated token file, and the host then refuses a token that it accepted.

The file is cut off after its first token, and the running host keeps its tokens. With --control, there is no upgrade.
With --released, the host starts as the latest release, which accepts such a file.
"""

from rotation_support import *


def run_test():
    with Cluster() as cluster:
        store, path = cluster.start_store("--latency=2ms"), f"{cluster.directory}/tokens"
        replace_file(path, f"{TOKEN} host\n")
        options = {"environment": {"WAKEDISK_TOKEN": None}, "binary_variable": PREDECESSOR_VARIABLE}
        host = cluster.start_host("host", store, f"--token-file={path}", **options)
        replace_file(path, TOKEN)
        if not IS_CONTROL:
            print("upgrade:", run_command(host, "upgrade", f"--socket-dir={cluster.directory}/host"))
        status, output = run_command(host, "list")
        if status != 0:
            return True, f"`list` exited with {status}: {output}"
        replace_file(path, f"{TOKEN} host\n")
        status, output = run_command(host, "upgrade", f"--socket-dir={cluster.directory}/host")
        return (
            status != 0,
            f"the token stayed valid, and an upgrade with the complete file exited with {status}: {output}",
        )


run_main(run_test)

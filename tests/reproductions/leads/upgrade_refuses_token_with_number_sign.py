"""U6, U9: the manual of 0.3.0 says "A file that consists of one word is that token, even if it starts with `#`". The file
has a final line ending. With --control, the token has no `#`. With --restart, the host is restarted instead of upgraded.
"""

from rotation_support import *


def run_test():
    with Cluster() as cluster:
        store, path = cluster.start_store("--latency=2ms"), f"{cluster.directory}/tokens"
        token = TOKEN if IS_CONTROL else f"#{TOKEN}"
        replace_file(path, f"{token}\n")
        arguments = ("host", store, f"--token-file={path}")
        host = cluster.start_host(*arguments, binary_variable="WAKEDISK_LATEST_RELEASE_BINARY")
        list_disks = lambda: send_http(host.url, "GET", "/v1/disks", headers={"Authorization": f"Bearer {token}"})
        require(list_disks()[0] == 200, "0.3.0 refused the token")
        if "--restart" in sys.argv:
            host.terminate()
            host.wait(60)
            host, status = cluster.start_host(*arguments), 0
        else:
            status = run_command(host, "upgrade", f"--socket-dir={cluster.directory}/host")[0]
        response = list_disks()
        return status != 0 or response[
            0
        ] != 200, f"the replacement exited with {status}, and a listing returned {response}"


run_main(run_test)

"""T4 (K346): the hosts' token and the last token of a file without a line ending are replaced, and one of two hosts restarts.

Both hosts must accept the same token of the scope `host`. --control adds the line ending.
"""

import host_cluster
from host_cluster import *

TOKENS = [TOKEN, "new-token-0123456789abcdef"]


def check_rotation(is_control):
    with Cluster() as cluster:
        path = f"{cluster.directory}/tokens"

        def write_tokens(index):
            with open(f"{path}.new", "w") as file:
                file.write(f"{TOKENS[index]}\ntenant-{index}-0123456789abcdef prefix=team-a." + "\n" * is_control)
            os.rename(f"{path}.new", path)

        write_tokens(0)
        running, restarted = (cluster.add_host(name, token_file=path).start_process() for name in "ab")
        write_tokens(1)
        time.sleep(4)
        host_cluster.TOKEN = TOKENS[1]
        restarted.stop_process()
        restarted.start_process()
        statuses = [host.send_request("GET", "/v1/disks")[0] for host in (running, restarted)]
        return statuses != [200, 200], f"HTTP statuses of the running and the restarted host: {statuses}"


run_scenario(check_rotation)

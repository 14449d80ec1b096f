"""D9, V4 (K321): the only token of a file without a line ending is replaced, and one of two hosts restarts.

A forced wake must get the healthy holder's unflushed write. --control adds the line ending. --old runs 0.3.0.
"""

import host_cluster
from host_cluster import *

TOKENS = [TOKEN, "new-token-0123456789abcdef"]
DATA = b"A" * 4096


def check_rotation(is_control):
    with Cluster() as cluster:
        path = f"{cluster.directory}/tokens"
        binary = get_binary("WAKEDISK_LATEST_RELEASE_BINARY") if "--old" in sys.argv else None

        def write_token(token):
            with open(f"{path}.new", "w") as file:
                file.write(token + "\n" * is_control)
            os.rename(f"{path}.new", path)

        write_token(TOKENS[0])
        holder, peer = (cluster.add_host(name, token_file=path).start_process(binary=binary) for name in "ab")
        holder.create_disk("disk")
        client = NbdClient(holder.wake_disk("disk"))
        write_token(TOKENS[1])
        time.sleep(4)
        statuses = []
        for token in TOKENS:
            host_cluster.TOKEN = token
            statuses.append(holder.send_request("GET", "/v1/disks")[0])
        peer.stop_process()
        peer.start_process(binary=binary)
        time.sleep(15)
        client.flush_disk()
        client.write_data(0, DATA)
        status, attachment = peer.send_request("POST", "/v1/disks/disk/wake", {"force": True})
        summary = f"the holder's HTTP statuses for the old and the new token: {statuses}"
        if status != 200:
            return False, f"the forced wake was refused: {attachment}; {summary}"
        data = NbdClient(attachment).read_data(0, len(DATA))
        return data != DATA, f"the completed write reads {data[:2]}; {summary}"


run_scenario(check_rotation)

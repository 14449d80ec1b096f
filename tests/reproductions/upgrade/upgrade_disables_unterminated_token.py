#!/usr/bin/env python3
"""U9, D9, V4 (K300): a token file that 0.3.0 accepts must work after `wakedisk upgrade`.

The file is one token without a line ending, as from `printf %s` or a mounted secret. --new-peer makes the peer one of this release.
Default: the API must accept the token. --force: a forced wake must get the healthy holder's unflushed write.
--condition: a forced wake with a stale content version must not disturb the guest. --control adds the line ending.
"""

from host_cluster import *


def check_token(is_control):
    with Cluster() as cluster:
        path = f"{cluster.directory}/tokens"
        with open(path, "w") as file:
            file.write(TOKEN + "\n" * is_control)
        old_binary = get_binary("WAKEDISK_LATEST_RELEASE_BINARY")
        holder = cluster.add_host("a", token_file=path).start_process(binary=old_binary)
        is_new_peer = "--new-peer" in sys.argv
        peer = cluster.add_host("b", **({} if is_new_peer else {"token_file": path}))
        peer.start_process(binary=None if is_new_peer else old_binary)
        version = holder.create_disk("disk").get("content_version")
        client = NbdClient(holder.wake_disk("disk"))
        exit_status, _, message = holder.run_upgrade()
        if exit_status:
            return True, f"the upgrade was refused: {message}"
        client.write_data(0, b"A" * 4096)
        if "--condition" in sys.argv:
            status, body = peer.send_request(
                "POST", "/v1/disks/disk/wake", {"force": True, "if_content_version": version}
            )
            try:
                client.flush_disk()
                guest_error = None
            except OSError as error:
                guest_error = error
            return status == 200 or bool(
                guest_error
            ), f"status={status} kind={body.get('kind')} guest_error={guest_error!r}"
        if "--force" in sys.argv:
            data = NbdClient(peer.wake_disk("disk", force=True)).read_data(0, 4096)
            return data != b"A" * 4096, f"after the forced wake, the completed write reads {data[:2]}"
        statuses = [host.send_request("POST", "/v1/disks/disk/sleep") for host in (holder, peer)]
        summary = [(status, body.get("kind")) for status, body in statuses]
        return statuses[0][0] != 200, f"upgrade exited with 0 and stderr={message!r}; sleep on holder, peer: {summary}"


run_scenario(check_token)

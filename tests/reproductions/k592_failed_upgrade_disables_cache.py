"""K592: an upgrade that fails during a stall of the cache's filesystem leaves the running daemon without a cache for good.

The filesystem is frozen for a few seconds, and `wakedisk upgrade` fails meanwhile. After the thaw, `hosts` reports a healthy
cache, but nothing is stored in it any more: every pass over the same 8 MiB reads them from the store. With `--control`, the
filesystem is frozen for as long, without an upgrade. Requires root and a loop device.
"""

# requires: seconds=45 root=1

import os
import subprocess
import time

from harness import NBD_READ, Cluster, NbdClient, run_reproduction, skip_reproduction

DATA_SIZE, READ_SIZE, FREEZE_SECONDS = 8 << 20, 256 << 10, 7


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        if not os.path.exists("/dev/loop-control"):
            skip_reproduction("requires loop devices")
        image_path, cache_path = cluster.directory / "image", cluster.directory / "a-cache"
        cache_path.mkdir()
        for command in (
            ["truncate", "-s", "200M", image_path],
            ["mkfs.ext4", "-q", image_path],
            ["mount", "-o", "loop", image_path, cache_path],
        ):
            subprocess.check_call(command)
        store = cluster.start_store("store", "--latency=20ms")
        host, peer = cluster.start_host("a", store), cluster.start_host("b", store)
        host.run_command("create", "disk", "--size", "16M")
        NbdClient(peer, "disk").write_and_flush(0, data := os.urandom(DATA_SIZE))
        peer.run_command("sleep", "disk")

        subprocess.check_call(["fsfreeze", "--freeze", cache_path])
        try:
            end_time = time.monotonic() + FREEZE_SECONDS
            upgrade = (
                None if is_control else host.try_command("upgrade", "--socket-dir", str(cluster.socket_directory / "a"))
            )
            time.sleep(max(0, end_time - time.monotonic()))
        finally:
            subprocess.check_call(["fsfreeze", "--unfreeze", cache_path])
        time.sleep(3)

        client, get_counts = NbdClient(host, "disk"), []
        for _ in range(3):
            initial_count = host.count_pack_reads()
            for offset in range(0, DATA_SIZE, READ_SIZE):
                if client.send_command(NBD_READ, offset, READ_SIZE) != data[offset : offset + READ_SIZE]:
                    raise RuntimeError(f"wrong data at offset {offset}")
            time.sleep(2)
            get_counts.append(host.count_pack_reads() - initial_count)
        if get_counts[0] == 0:
            raise RuntimeError("the metrics count no GET for the cold pass")
        state = host.run_command("hosts").splitlines()[1].split(maxsplit=5)[-1]
        return get_counts[
            -1
        ] > 0, f"upgrade: {upgrade and upgrade.stdout.strip()}\nGETs of three passes: {get_counts}; host a is {state!r}"


run_reproduction(find_bug)

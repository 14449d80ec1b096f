"""A Ceph cluster on 127.0.0.1 with three BlueStore OSDs, tuned for latency, without authentication or system services."""

import json
import socket
import uuid
from concurrent.futures import ThreadPoolExecutor

from workspace import Workspace

OSD_COUNT = 3
OSD_MEBIBYTES = 3072
PLACEMENT_GROUP_COUNT = 128
SILENCED_SUBSYSTEMS = (
    "none lockdep context crush buffer timer filer objecter rados rbd journaler objectcacher client osd optracker "
    "objclass ms mon monc paxos tp auth crypto finisher heartbeatmap perfcounter asok throttle bluestore bluefs bdev "
    "rocksdb prioritycache mgr mgrc"
)
CONFIGURATION = """[global]
fsid = {fsid}
mon_host = [v2:127.0.0.1:{port}]
ms_bind_msgr1 = false
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
keyring = {directory}/keyring
run_dir = {directory}/run
crash_dir = {directory}/crash
log_file = {directory}/$name.log
mon_cluster_log_file = {directory}/cluster.log
mon_data = {directory}/mon
mgr_data = {directory}/mgr
osd_data = {directory}/osd-$id
mon_data_avail_warn = 1
mon_data_avail_crit = 1
mgr_initial_modules = iostat
# All OSDs are on one machine, so the failure domain is the OSD.
osd_crush_chooseleaf_type = 0
osd_pool_default_size = 3
osd_pool_default_min_size = 2
osd_pool_default_pg_autoscale_mode = off
{debug_levels}
[mgr]
public_addr = 127.0.0.1
[osd]
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
osd_objectstore = bluestore
osd_enable_op_tracker = false
# A virtual disk may report itself as rotational. These select the defaults for SSDs.
bluestore_debug_enforce_settings = ssd
osd_op_num_shards = 8
osd_op_num_threads_per_shard = 2
bluefs_buffered_io = false
[client]
log_file = /dev/null
admin_socket = ""
ms_async_op_threads = 1
rbd_io_scheduler = none
rbd_cache_writethrough_until_flush = false
"""


class Ceph:
    def __init__(self, workspace: Workspace) -> None:
        self.workspace = workspace
        self.directory = workspace.directory / "ceph"
        self.configuration_path = self.directory / "ceph.conf"
        workspace.environment["CEPH_CONF"] = str(self.configuration_path)
        workspace.environment["TCMALLOC_MAX_TOTAL_THREAD_CACHE_BYTES"] = str(128 << 20)
        for name in ["run", "crash", "mon", "mgr"]:
            (self.directory / name).mkdir(parents=True)
        self.start_monitor()
        for index in range(OSD_COUNT):
            self.start_osd(index)
        self.run_command("ceph osd set noscrub")
        self.run_command("ceph osd set nodeep-scrub")
        self.run_command(f"ceph osd pool create rbd {PLACEMENT_GROUP_COUNT}")
        workspace.wait_until("clean Ceph pool", self.is_clean)
        self.run_command("rbd pool init rbd")

    def run_command(self, command_line: str) -> str:
        return self.workspace.run_command(*command_line.split())

    def start_monitor(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            fsid, port = uuid.uuid4(), listener.getsockname()[1]
        levels = (f"debug_{name} = 0/0" for name in SILENCED_SUBSYSTEMS.split())
        self.configuration_path.write_text(
            CONFIGURATION.format(
                fsid=fsid,
                port=port,
                directory=self.directory,
                debug_levels="\n".join(levels),
            )
        )
        keyring_path, map_path = self.directory / "keyring", self.directory / "monmap"
        self.run_command(f"ceph-authtool --create-keyring {keyring_path} -g -n mon.")
        address = f"[v2:127.0.0.1:{port}]"
        self.run_command(
            f"monmaptool --create --fsid {fsid} --addv a {address} {map_path}"
        )
        self.run_command(f"ceph-mon --mkfs -i a --monmap {map_path}")
        self.workspace.start_process("ceph-mon", "ceph-mon", "-f", "-i", "a")
        for name in [
            "telemetry/enabled",
            "devicehealth/enable_monitoring",
            "balancer/active",
        ]:
            self.run_command(f"ceph config set mgr mgr/{name} false --force")
        self.workspace.start_process("ceph-mgr", "ceph-mgr", "-f", "-i", "a")

    def start_osd(self, index: int) -> None:
        osd_uuid, directory = uuid.uuid4(), self.directory / f"osd-{index}"
        directory.mkdir()
        self.workspace.create_zero_file(directory / "block", OSD_MEBIBYTES)
        self.run_command(f"ceph osd new {osd_uuid} {index}")
        self.run_command(f"ceph-osd -i {index} --mkfs --osd-uuid {osd_uuid}")
        self.workspace.start_process(
            f"ceph-osd-{index}", "ceph-osd", "-f", "-i", str(index)
        )

    def is_clean(self) -> bool:
        status = json.loads(self.run_command("ceph status --format json"))
        rows = status["pgmap"]["pgs_by_state"]
        counts = {row["state_name"]: row["count"] for row in rows}
        clean_count = counts.pop("active+clean", 0)
        is_up = status["osdmap"]["num_up_osds"] == OSD_COUNT
        return bool(is_up and clean_count >= PLACEMENT_GROUP_COUNT and not counts)

    def set_deferred_writes(self, is_enabled: bool) -> None:
        """They lower the serial p50 by about 10%, but multiply the p99 at 5,000 flushes/s."""
        size = 65536 if is_enabled else 0
        self.run_command(
            f"ceph tell osd.* config set bluestore_prefer_deferred_size {size}"
        )

    def export_images(self, sizes: dict[str, int], qemu_nbd: str) -> dict[str, str]:
        """Creates an image for each name in `sizes`, which are in MiB, and returns the URIs by name."""
        # Without object-map, the first write to an object needs no additional request.
        flags = (
            "--image-feature layering,exclusive-lock --thick-provision --no-progress"
        )
        commands = [
            f"rbd create {flags} --size {size}M {name}" for name, size in sizes.items()
        ]
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(self.run_command, commands))
        paths = {name: self.directory / f"{name}.sock" for name in sizes}
        # Each image has its own process, as each guest has its own QEMU. The cache honours flushes.
        for name, path in paths.items():
            self.workspace.start_process(
                f"ceph-export-{name}",
                qemu_nbd,
                *["--persistent", "--shared=4", "--format=raw", "--cache=writeback"],
                f"--socket={path}",
                f"rbd:rbd/{name}:conf={self.configuration_path}",
            )
        self.workspace.wait_until(
            "socket of an image", lambda: all(path.exists() for path in paths.values())
        )
        return {name: f"nbd+unix:///?socket={path}" for name, path in paths.items()}

"""A backup target with faults of its own, and a client that records restore points and their source snapshots."""

import asyncio
import hashlib
import itertools
import random

import payload
from cluster import BACKUP_TOKEN, Cluster, get_time
from faults import FaultInjector
from workload import History

TARGET_HOST_COUNT = 2
TARGET_FAULTS = [
    "kill",
    "pause_short",
    "restart",
    "store_cutoff",
    "lost_responses",
    "late_requests",
    "manual_gc",
    "cache_corrupt",
    "store_errors",
]
# Retention deletes restore points during the run, so that GC and compaction work on the replicas.
TARGET_FLAGS = ["--backup-interval", "7s", "--backup-keep", "40s,10m/30s", "--delete-retention", "1s"]


class BackupClient:
    def __init__(self, source, history, seed):
        self.source, self.history, self.seed, self.generator = source, history, seed, random.Random(f"{seed}-backup")
        self.target = Cluster("dev-store", source.output_directory / "target")
        self.target_history = History(self.target.output_directory / "history.jsonl")
        self.exported_snapshots, self.restored_snapshots, self.concurrency = set(), set(), asyncio.Semaphore(4)

    async def start_target(self, flags):
        token_path = self.target.temporary_directory / "backup-token"
        token_path.write_text(f"{BACKUP_TOKEN}\n")
        sources = itertools.chain.from_iterable(
            ("--backup-source", f"http://127.0.0.1:{host.port}") for host in self.source.hosts
        )
        flags = [*flags, *TARGET_FLAGS, *sources, "--backup-token-file", str(token_path)]
        await self.target.start_store()
        await asyncio.gather(
            *(
                self.target.add_host(f"target-{index}", flags, token="target-token")
                for index in range(TARGET_HOST_COUNT)
            )
        )

    def choose_host(self, cluster):
        return self.generator.choice([host for host in cluster.hosts if not host.is_faulted] or cluster.hosts)

    async def call_api(self, cluster, method, path, body=None):
        """Returns the body of a successful response, or None."""
        outcome, response = await self.choose_host(cluster).call_api(method, path, body)
        if outcome != "ok":
            self.history.record("backup_error", path=path, outcome=outcome, body=response)
        return response if outcome == "ok" else None

    async def export_image(self, cluster, source):
        """Returns the SHA-256 and the runs of source, or None."""
        path = cluster.temporary_directory / f"export-{self.history.allocate_id()}.raw"
        outcome, response = await cluster.run_cli(self.choose_host(cluster), "export", source, str(path))
        if outcome != "ok":
            return self.history.record("backup_error", path=f"export {source}", outcome=outcome, body=response)
        with open(path, "rb") as image_file:
            digest = await asyncio.to_thread(hashlib.file_digest, image_file, "sha256")
        image = {"sha256": digest.hexdigest(), "runs": payload.decode_file(path) if cluster is self.target else None}
        path.unlink()
        return image

    async def record_source_snapshots(self, disk):
        page = await self.call_api(self.source, "GET", f"/v1/disks/{disk['name']}/snapshots")
        for snapshot in page["snapshots"] if page else []:
            if (
                snapshot["name"].startswith("backup-")
                and (key := (disk["id"], snapshot["name"])) not in self.exported_snapshots
            ):
                image = await self.export_image(self.source, f"{disk['name']}@{snapshot['name']}")
                # The name may have been reused since the listing.
                if (
                    image
                    and (await self.call_api(self.source, "GET", f"/v1/disks/{disk['name']}") or {}).get("id")
                    == disk["id"]
                ):
                    self.exported_snapshots.add(key)
                    self.history.record(
                        "backup_snapshot",
                        id=disk["id"],
                        name=snapshot["name"],
                        time=snapshot["created_at"],
                        sha256=image["sha256"],
                    )

    async def sample_source(self, end_time):
        while get_time() < end_time:
            page = await self.call_api(self.source, "GET", "/v1/disks")
            await asyncio.gather(*map(self.record_source_snapshots, page["disks"] if page else []))
            await asyncio.sleep(1)

    async def record_restored_snapshots(self, disk_name, point):
        """Records the snapshot names of a restored disk, and the image of each of the workload's snapshots once."""
        if page := await self.call_api(self.target, "GET", f"/v1/disks/{disk_name}/snapshots"):
            names = [snapshot["name"] for snapshot in page["snapshots"]]
            self.history.record("restored_snapshot_list", expected=point["snapshots"], actual=names)
            for name in names:
                if (
                    name.startswith("s")
                    and name not in self.restored_snapshots
                    and (image := await self.export_image(self.target, f"{disk_name}@{name}"))
                ):
                    self.restored_snapshots.add(name)
                    self.history.record("restored_snapshot", snapshot=int(name[1:]), runs=image["runs"])

    async def restore_point(self, backup, time, **fields):
        """Restores the newest restore point up to time, and records its image."""
        async with self.concurrency:
            name = f"restored-{self.history.allocate_id()}"
            body = await self.call_api(
                self.target,
                "POST",
                f"/v1/backup/disks/{backup['name']}/restore",
                {"id": backup["id"], "at": time, "new_name": name},
            )
            end = get_time()
            if image := body and await self.export_image(self.target, name):
                self.history.record(
                    "restore_point",
                    id=backup["id"],
                    name=backup["name"],
                    point=body["restore_point"],
                    end=end,
                    **image,
                    **fields,
                )
                await self.record_restored_snapshots(name, body["restore_point"])
            await self.choose_host(self.target).call_api("DELETE", f"/v1/disks/{name}?purge=true")

    async def run_pass(self):
        """Runs a pass, and restores each disk that it made current."""
        start, page = get_time(), await self.call_api(self.source, "GET", "/v1/disks")
        run_start = get_time()
        outcome, report = await self.target.run_cli(self.choose_host(self.target), "backup", "run", timeout=30)
        self.history.record("backup_run", start=start, outcome=outcome, report=report)
        if page and "behind" in report:
            disks = [
                disk for disk in page["disks"] if all(problem["name"] != disk["name"] for problem in report["behind"])
            ]
            await asyncio.gather(*(self.restore_point(disk, None, run_start=run_start) for disk in disks))

    async def run_passes(self, end_time):
        """Starts passes that overlap, because a fault of the source delays one by up to 30 s."""
        tasks = []
        while get_time() < end_time:
            tasks.append(asyncio.create_task(self.run_pass()))
            await asyncio.sleep(self.generator.uniform(5, 20))
        await asyncio.gather(*tasks)

    async def run(self, end_time):
        injector = FaultInjector(self.target, self.target_history, [], f"{self.seed}-target", TARGET_FAULTS)
        await asyncio.gather(injector.run(end_time), self.sample_source(end_time), self.run_passes(end_time))

    async def verify_target(self):
        """After all faults: a pass, `backup verify` and `fsck` must succeed, and every remaining restore point must be readable."""
        host = self.target.hosts[0]
        for command in (["backup", "run"], ["backup", "verify"], ["gc"], ["fsck", "--verify-data"]):
            outcome, report = await self.target.run_cli(host, *command, timeout=60)
            self.history.record("backup_command", command=command, outcome=outcome, report=report)
        page = await self.call_api(self.source, "GET", "/v1/disks")
        await asyncio.gather(*map(self.record_source_snapshots, page["disks"]))
        names = (await self.call_api(self.target, "GET", "/v1/backup/disks"))["names"]
        pages = await asyncio.gather(*(self.call_api(self.target, "GET", f"/v1/backup/disks/{name}") for name in names))
        await asyncio.gather(
            *(
                self.restore_point(backup, point["time"])
                for page in pages
                if page
                for backup in page["backups"]
                for point in backup["restore_points"]
            )
        )

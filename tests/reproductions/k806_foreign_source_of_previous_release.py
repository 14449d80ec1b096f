"""K806: a target which has stored its source's id accepts another cluster, if that runs release 0.5.0 (remainder of K514).

The source has a write that the backup lacks, and its address then leads to an empty cluster. `backup run` exits with 0, and the
lag is 0. With --control, that cluster runs this release.
"""

import time

from deployment import Deployment, write_disk
from harness import BINARY, find_release_binary, run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        source = deployment.start_host("source", deployment.start_store("source-store"))
        source.run_command("create", "db", "--size", "1M")
        target = deployment.start_target_host("target", deployment.start_store("target-store"), [source])
        target.run_command("backup", "run")
        time.sleep(1)
        write_disk(source, "db", 0, b"A" * 4096)
        source.kill_process()
        binary = BINARY if is_control else find_release_binary("0.5.0")
        deployment.start_host("foreign", deployment.start_store("foreign-store"), port=source.port, binary=binary)
        time.sleep(5)
        run, lag = target.try_command("backup", "run"), target.run_json_command("backup", "status")["lag_seconds"]
        return (
            run.returncode == 0,
            f"db lacks a write of 5 s ago; lag={lag}; run exits with {run.returncode}: {run.stdout.strip()[-200:]!r}",
        )


run_reproduction(find_bug)

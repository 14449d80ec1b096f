"""K803: the lag omits writes that the backup lacks, after their tenant was disabled and enabled again (BK7).

A write precedes `tenant disable`, and passes run for 20 s. After `tenant enable` the disk's job fails, here because its new pack
is damaged. The disk is then listed as current at the previous pass. With --control, the tenant is not disabled.
"""

import os
import time

from deployment import Deployment, write_disk
from harness import run_reproduction
from s3_client import list_objects, send_s3_request


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store = deployment.start_store("source-store")
        source = deployment.start_host("source", store, has_key_store=True)
        reader = deployment.start_host("reader", store, has_key_store=True)
        source.run_command("tenant", "create", "acme")
        source.run_command("create", "db", "--size", "1M", "--tenant", "acme")
        write_disk(source, "db", 0, os.urandom(4096))
        target = deployment.start_target_host(
            "target", deployment.start_store("target-store"), [reader], has_key_store=True
        )
        target.run_command("backup", "run")
        time.sleep(2)
        old_keys = set(list_objects(store, "packs/"))
        write_disk(source, "db", 8192, os.urandom(65536))
        written_at = time.time()
        for key in set(list_objects(store, "packs/")) - old_keys:
            body = bytearray(send_s3_request(store, "GET", key))
            body[len(body) // 2] ^= 1
            send_s3_request(store, "PUT", key, bytes(body))
        if not is_control:
            source.run_command("tenant", "disable", "acme")
        time.sleep(20)
        print(target.try_command("backup", "run").stdout)
        if not is_control:
            source.run_command("tenant", "enable", "acme")
        assert target.try_command("backup", "run").returncode
        age, status = time.time() - written_at, target.run_json_command("backup", "status")
        print(status)
        return status[
            "lag_seconds"
        ] + 5 < age, f"the backup lacks a write that is {age:.0f} s old; lag_seconds={status['lag_seconds']}"


run_reproduction(find_bug)

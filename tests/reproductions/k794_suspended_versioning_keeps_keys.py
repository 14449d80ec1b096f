"""K794: `tenant destroy` succeeds and leaves the keys, once the versioning of the key store is suspended.

`destroy` refuses a versioned bucket. Suspension is the only way to turn versioning off, and keeps the previous versions. The script then
puts a previous version back, deletes the marker as docs/tenants.md describes, and reads the disk. With `--control`, the bucket was never
versioned.
"""

import re
import time

from deployment import Deployment, check_block, create_written_disk, describe_result, format_key_flags
from harness import run_reproduction
from minio_server import start_minio
from s3_client import KEY_PREFIX, send_s3_request

RECORD_KEY = "tenants/acme"


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store = start_minio(deployment)
        send_s3_request(store, "PUT", bucket="keys")

        def set_versioning(status: str) -> None:
            body = f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>"
            if not is_control:
                send_s3_request(store, "PUT", body=body.encode(), query={"versioning": ""}, bucket="keys")

        set_versioning("Enabled")
        host = deployment.start_host("host", store, *format_key_flags(deployment), "--tenant-destroy-delay=1s")
        host.run_command("tenant", "create", "acme")
        data = create_written_disk(host, "db", "--tenant=acme")
        host.run_command("tenant", "disable", "acme")
        destroy = ("tenant", "destroy", "acme", "--id", host.send_request("GET", "/v1/tenants/acme")["id"])
        first_status = host.try_command(*destroy).returncode
        set_versioning("Suspended")
        if (result := host.try_command(*destroy)).returncode != 0:
            return False, f"destroy was refused: {describe_result(result)}"
        listing = send_s3_request(
            store, "GET", query={"versions": "", "prefix": KEY_PREFIX + RECORD_KEY}, bucket="keys"
        ).decode()
        version_id = re.findall(r"<VersionId>(.*?)</VersionId>", listing)[-1]
        oldest_record = send_s3_request(store, "GET", RECORD_KEY, query={"versionId": version_id}, bucket="keys")
        send_s3_request(store, "PUT", RECORD_KEY, oldest_record, bucket="keys")
        send_s3_request(store, "DELETE", RECORD_KEY)
        time.sleep(3)
        state = check_block(host, "db", data)
        return (
            state == "intact",
            f"destroy exited with {first_status}, and then with 0; the disk with the oldest version: {state}",
        )


run_reproduction(find_bug)

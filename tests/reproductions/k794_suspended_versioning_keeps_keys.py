"""K794: `tenant destroy` leaves the keys if versioning is suspended, and hosts may not call GetBucketVersioning.

The key store is a MinIO, behind a proxy that answers that request with status 403. After `destroy`, an earlier version
still has the tenant's record. With `--control`, the proxy forwards the request, and `destroy` is refused.
"""

# requires: seconds=25

import re
import time

from deployment import KEY_BUCKET, TenantCluster, describe_result
from harness import run_reproduction
from minio_server import start_minio
from s3_client import KEY_PREFIX, send_s3_request
from store_proxy import StoreProxy

RECORD_KEY = "tenants/acme"
ERROR_BODY = b"<Error><Code>AccessDenied</Code></Error>"
FORBIDDEN_RESPONSE = b"HTTP/1.1 403 Forbidden\r\ncontent-length: %d\r\n\r\n%s" % (len(ERROR_BODY), ERROR_BODY)


def deny_get_bucket_versioning(method: str, path: str, message: bytes) -> bool | bytes:
    return FORBIDDEN_RESPONSE if re.match(rb"GET \S*\?versioning", message) else True


def find_bug(is_control: bool) -> tuple[bool, str]:
    with TenantCluster() as cluster:
        key_store = start_minio(cluster)
        send_s3_request(key_store, "PUT", bucket=KEY_BUCKET)

        def set_versioning(status: str) -> None:
            body = f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>".encode()
            send_s3_request(key_store, "PUT", body=body, query={"versioning": ""}, bucket=KEY_BUCKET)

        def read_record(**query: str) -> bytes:
            return send_s3_request(key_store, "GET", RECORD_KEY, query=query, bucket=KEY_BUCKET)

        set_versioning("Enabled")
        proxy = StoreProxy(cluster, key_store)
        if not is_control:
            proxy.handle_request = deny_get_bucket_versioning
        host = cluster.start_tenant_host("host", f"--key-store-endpoint={proxy.url}", "--tenant-destroy-delay=1s")
        host.run_command("tenant", "create", "acme")
        record_with_keys = read_record()
        host.run_command("tenant", "disable", "acme")
        set_versioning("Suspended")
        time.sleep(3)  # Exceeds --tenant-destroy-delay.
        tenant_id = host.send_request("GET", "/v1/tenants/acme")["id"]
        if (result := host.try_command("tenant", "destroy", "acme", "--id", tenant_id)).returncode:
            return False, f"`tenant destroy` was refused: {describe_result(result)}"
        query = {"versions": "", "prefix": KEY_PREFIX + RECORD_KEY}
        listing = send_s3_request(key_store, "GET", query=query, bucket=KEY_BUCKET).decode()
        version_ids = re.findall("<VersionId>(.*?)</VersionId>", listing)
        has_keys = any(read_record(versionId=version_id) == record_with_keys for version_id in version_ids)
        return has_keys, f"`tenant destroy` succeeded; an earlier version has the keys: {has_keys}"


run_reproduction(find_bug)

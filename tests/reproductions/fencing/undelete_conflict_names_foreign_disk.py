"""K221: the `conflict` of a tenant's undelete with an unknown outcome names a damaged disk of another tenant.

With --control, the head of that disk is intact.
"""

from undelete_support import *

TENANT_TOKEN = "tenant-token-0123456789abcdef"


def run_test():
    with Cluster() as cluster:
        store, token_path = cluster.start_store("--latency=5ms"), f"{cluster.directory}/tokens"
        with open(token_path, "w") as file:
            file.write(format_token_file({TOKEN: "host", TENANT_TOKEN: "prefix=team-a."}))
        host = cluster.start_host("host", store, f"--token-file={token_path}", environment={"WAKEDISK_TOKEN": ""})
        for name in ["team-a.disk", "team-b.secret"]:
            send_request(host, "PUT", f"/v1/disks/{name}", {"size": MIB})
        send_request(host, "POST", "/v1/disks/team-a.disk/delete")
        interrupt_undelete(cluster, store, "team-a.disk", "team-a.first")
        flip_bit(store, "team-a.first")
        send_request(host, "POST", "/v1/disks/team-a.first/purge", {"damaged": True})
        if not IS_CONTROL:
            flip_bit(store, "team-b.secret")
        headers = {"Authorization": f"Bearer {TENANT_TOKEN}"}
        status, body = send_http(host.url, "POST", "/v1/disks/team-a.disk/undelete", "{}", headers)
        return b"team-b" in body, f"the tenant's undelete returned {status} {body[:300]}"


run_main(run_test)

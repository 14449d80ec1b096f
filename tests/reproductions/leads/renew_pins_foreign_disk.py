"""T1, T2: with an export id that has another disk's id, `renew` of a `prefix=` token writes a pin on a disk outside its prefix.

Default settings. With --control, the export id is unchanged.
"""

from store_support import *

TENANT_TOKEN = "tenant-token-0123456789"


def run_test():
    with Cluster() as cluster:
        store, token_path = cluster.start_store("--latency=5ms"), f"{cluster.directory}/tokens"
        with open(token_path, "w") as file:
            file.write(format_token_file({TOKEN: "host", TENANT_TOKEN: "prefix=team-a."}))
        host = cluster.start_host("host", store, f"--token-file={token_path}", environment={"WAKEDISK_TOKEN": None})
        wake_disk(host, "team-b.disk", MIB)
        foreign_id = send_request(host, "POST", "/v1/disks/team-b.disk/sleep")["content_version"].split("-")[0]
        send_request(host, "PUT", "/v1/disks/team-a.disk", {"size": MIB})
        headers = {"Authorization": f"Bearer {TENANT_TOKEN}"}
        export_id = json.loads(send_http(host.url, "POST", "/v1/exports", b'{"name": "team-a.disk"}', headers)[1])["id"]
        sent_id = export_id if IS_CONTROL else re.sub("pins~[0-9a-f]+", f"pins~{foreign_id}", export_id)
        status = send_http(host.url, "POST", f"/v1/exports/{sent_id}/renew", None, headers)[0]
        pin_count = len(list_objects(store, "wakedisk", f"test/pins/{foreign_id}/"))
        return pin_count > 0, f"renew returned {status}, and the other tenant's disk has {pin_count} pins"


run_main(run_test)

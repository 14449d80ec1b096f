"""Helpers for the tests of pins."""

from fencing_support import *

OLD_BINARY = "WAKEDISK_LATEST_RELEASE_BINARY"
GC_ARGUMENTS = ["--gc-grace-period=1s", "--gc-rate=5000"]
BLOCKS = range(32)


def fill_disk(host, name):
    client = NbdClient(wake_disk(host, name, 16 * MIB))
    client.write(0, b"".join(map(create_block, BLOCKS)))
    client.flush()
    client.socket.close()
    send_request(host, "POST", f"/v1/disks/{name}/sleep")


def run_job(host, path, body):
    """Returns the final report of `gc` or `fsck`."""
    status, data = send_http(host.url, "POST", path, json.dumps(body), {"Authorization": f"Bearer {TOKEN}"})
    progress = json.loads(data.splitlines()[-1])
    require(status == 200 and "finished" in progress, f"{path} returned HTTP {status}: {progress}")
    return progress["finished"]


def try_request(host, method, path, body=None, timeout=60):
    """Returns the response, or the exception."""
    try:
        return run_job(host, path, body) if path == "/v1/gc" else send_request(host, method, path, body, timeout)
    except (ApiError, OSError, SetupError, http.client.HTTPException) as error:
        return error


def collect_garbage(host, pass_count, interval=1.1):
    errors = []
    for index in range(pass_count):
        time.sleep(interval if index else 0)
        errors += run_job(host, "/v1/gc", {})["errors"]
    return errors


def list_problems(host):
    return run_job(host, "/v1/fsck", {"verify_data": True})["problems"]


def list_keys(store, *prefixes):
    return [key for prefix in prefixes for key in list_objects(store, "wakedisk", f"test/{prefix}/")]


def purge_all_disks(host):
    for disk in send_request(host, "GET", "/v1/disks")["disks"]:
        send_request(host, "POST", f"/v1/disks/{disk['name']}/purge", {})
    for disk in send_request(host, "GET", "/v1/deleted-disks")["disks"]:
        result = try_request(host, "POST", f"/v1/disks/{disk['name']}/purge", {"id": disk["id"]})
        if isinstance(result, Exception):
            print("purge:", disk, result)

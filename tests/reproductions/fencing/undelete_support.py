"""Creates an unfinished undelete whose destination head exists, and damages heads."""

from fencing_support import *


def flip_bit(store, name):
    path = f"/wakedisk/test/heads/{name}/00000000"
    head = bytearray(send_s3_request(store, "GET", path))
    head[len(head) // 2] ^= 1
    send_s3_request(store, "PUT", path, body=bytes(head))


def interrupt_undelete(cluster, store, name, new_name):
    """Kills a host once its undelete has created the head of `new_name`."""
    proxy, is_created = Proxy(store.url), threading.Event()

    def handle_response(method, path, _):
        if method == "PUT" and f"/heads/{new_name}/" in path:
            is_created.set()
        return not is_created.is_set()

    proxy.handle_response = handle_response
    host = cluster.start_host("crashing", proxy, "--gc-rate=0")

    def send_undelete():
        try:
            send_request(host, "POST", f"/v1/disks/{name}/undelete", {"name": new_name})
        except (OSError, http.client.HTTPException):
            pass

    threading.Thread(target=send_undelete, daemon=True).start()
    require(is_created.wait(30), "the undelete has created no head")
    kill_process(host)


def run_gc(host):
    try:
        return send_http(host.url, "POST", "/v1/gc", "{}", {"Authorization": f"Bearer {TOKEN}"})[1].decode()
    except (OSError, http.client.HTTPException) as error:
        return repr(error)

"""A9, A1: erasure-coded MinIO omits a key from listings while it is being overwritten, but not its directory. Here a proxy
omits the heads of two awake disks from every listing, one of which has a name that was used before. `list` must show both.

Default settings. With --control, no key is omitted.
"""

from store_support import *


def omit_heads(method, path, message):
    if IS_CONTROL or "list-type" not in path:
        return True
    head, body = message.split(b"\r\n\r\n", 1)
    body = re.sub(
        rb"<Contents>\s*<Key>test/heads/(first/00000000|reused/00000001)<.*?</Contents>", b"", body, flags=re.S
    )
    body = re.sub(rb"<KeyCount>\d+</KeyCount>", b"", body)
    return re.sub(rb"(?i)(\r\ncontent-length: *)\d+", rb"\g<1>%d" % len(body), head) + b"\r\n\r\n" + body


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store()
        proxy = Proxy(store.url)
        holder, other = cluster.start_host("holder", store), cluster.start_host("other", proxy)
        send_request(holder, "PUT", "/v1/disks/reused", {"size": MIB})
        send_request(holder, "POST", "/v1/disks/reused/delete")
        for name in ("first", "reused"):
            wake_disk(holder, name, MIB)
        proxy.handle_response = omit_heads
        names = [disk["name"] for disk in send_request(other, "GET", "/v1/disks")["disks"]]
        return names != ["first", "reused"], f"{names=}"


run_main(run_test)

"""A purge without a `wakedisk-deadline` header that a proxy delays beyond its client's timeout destroys a later disk.

Default settings. With --control, the request has a deadline.
"""

from store_support import *


def run_test():
    with Cluster() as cluster:
        host = cluster.start_host("host", cluster.start_store("--latency=5ms"))
        proxy, is_released, is_answered = Proxy(host.url), threading.Event(), threading.Event()
        proxy.handle_request = lambda method, path, message: is_released.wait(30)
        proxy.handle_response = lambda method, path, message: is_answered.set()
        headers = {"Authorization": f"Bearer {TOKEN}"}
        send_request(host, "PUT", "/v1/disks/disk", {"size": MIB})
        if IS_CONTROL:
            connection = http.client.HTTPConnection(host.url.removeprefix("http://"))
            connection.request("GET", "/v1/host", headers=headers)
            clock_id, now = connection.getresponse().headers["wakedisk-clock"].split(":")
            headers["wakedisk-deadline"] = f"{clock_id}:{int(now) + 900}"
        try:
            send_http(proxy.url, "POST", "/v1/disks/disk/purge", None, headers, timeout=1, may_add_deadline=False)
            raise SetupError("the first purge did not time out")
        except TimeoutError:
            send_request(host, "POST", "/v1/disks/disk/purge")
        send_request(host, "PUT", "/v1/disks/disk", {"size": MIB})
        is_released.set()
        require(is_answered.wait(30), "the host did not answer the late purge")
        status = send_http(host.url, "GET", "/v1/disks/disk", None, {"Authorization": f"Bearer {TOKEN}"})[0]
        return status == 404, f"the status request for the later disk returned {status}"


run_main(run_test)

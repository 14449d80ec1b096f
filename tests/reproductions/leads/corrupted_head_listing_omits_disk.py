"""A9, R1: one bit that is flipped in transit in one listing of the heads makes `list` and `list-deleted` succeed without a
disk. docs/store-responses.md excepts only a key that two listings in a row omit.

Default settings. With --control, no bit is flipped.
"""

from store_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=20ms")
        proxy, pending_keys = Proxy(store.url), []
        host = cluster.start_host("host", proxy)

        def handle_response(method, path, message):
            if not (pending_keys and "list-type" in path and pending_keys[0] in message):
                return True
            key = pending_keys.pop()
            # 0x30 becomes 0x70.
            return message if IS_CONTROL else message.replace(key, key[:-1] + b"p")

        for name in ("a", "b", "c", "d"):
            send_request(host, "PUT", f"/v1/disks/{name}", {"size": MIB})
        send_request(host, "POST", "/v1/disks/d/delete")
        time.sleep(3)
        proxy.handle_response, omissions = handle_response, []
        for command, name in (("list", "b"), ("list-deleted", "d")):
            pending_keys.append(f"<Key>test/heads/{name}/00000000".encode())
            exit_status, output = run_command(host, command, "--json")
            require(not pending_keys, f"{command} sent no listing")
            print(command, exit_status, re.findall(r'"(?:name|damaged_names)": *([^,]*)', output))
            if exit_status == 0 and f'"{name}"' not in output:
                omissions.append(f"{command} lacks disk {name}")
        return bool(omissions), f"omissions={omissions}"


run_main(run_test)

"""K375: a host whose heartbeats are throttled keeps its log for 60 s, but its own successor claims it after 10 s.

The store throttles all clients' PUTs of heads and of the host's descriptor for 20 s, while `wakedisk upgrade` moves disks. The
successor's pending claim then races with the next heartbeat. The verdict is whether any process decided on a takeover.
With --control, there is no upgrade. With --no-heads, only the descriptor is throttled.
"""

from option_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        variable = "WAKEDISK_LATEST_RELEASE_BINARY" if "--released" in sys.argv else "WAKEDISK_BINARY"
        host = cluster.start_host("host", store, "--checkpoint-interval=1s", *HOST_ARGUMENTS, binary_variable=variable)
        descriptor_key = find_descriptor_key(store)
        peer = cluster.start_host("peer", store, *HOST_ARGUMENTS)
        clients = [NbdClient(wake_disk(host, f"disk{index}", MIB)) for index in range(3)]
        for client in clients:
            flush_blocks(client, range(4))
        time.sleep(5)
        for client in clients:
            client.write(4 * BLOCK_SIZE, create_block(4)) if "--unflushed" in sys.argv else None
        if "--no-heads" not in sys.argv:
            add_fault(store, 1, "slow_down", request_kind="put", key_contains="heads/")
        add_fault(store, 2, "slow_down", request_kind="put", key_contains=descriptor_key)
        results = []
        upgrade = lambda: results.append(run_command(host, "upgrade", f"--socket-dir={cluster.directory}/host"))
        try:
            if not IS_CONTROL:
                threading.Thread(target=upgrade, daemon=True).start()
                require(wait_until(lambda: "drain state changed" in read_log(host), 8), "the hand-over did not begin")
            time.sleep(20)
            claims = {
                process.name: re.findall(r"is taken over .*(timeout=\S+)", read_log(process))[:1]
                for process in (host, peer)
            }
            remove_faults(store)
            time.sleep(10)
            is_sealed = "log was sealed" in read_log(host) or "recovering log" in read_log(peer)
            try:
                lost_blocks = [list_lost_blocks(client, range(4 + ("--unflushed" in sys.argv))) for client in clients]
            except OSError as error:
                lost_blocks = repr(error)
            return any(claims.values()), f"{claims=} {is_sealed=} {lost_blocks=} upgrade={results}"
        finally:
            pattern = f"{cluster.directory}/host-cache.*--replace"
            for pid in subprocess.run(["pgrep", "-f", pattern], capture_output=True).stdout.split():
                os.kill(int(pid), signal.SIGKILL)


run_main(run_test)

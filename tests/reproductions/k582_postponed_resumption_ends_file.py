"""K582: a file's guest gets errors if a running daemon postpones its resumption for 10 minutes. This takes 11 minutes.

docs/tenants.md promises that after a restart guests "wait for the key", and docs/guests.md that a file's requests fail
only "after 10 minutes without a start". The daemon is restarted at once here, during an outage of the key store. It
contacts the mount service only after it has resumed the disk, so that service's timeout ends the guest. The disk is
then resumed without its guest. With `--control`, the outage lasts 30 s. Requires root and /dev/fuse.
"""

# requires: seconds=630 root=1

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_reproduction, wait_until


def find_bug(is_control: bool) -> tuple[bool, str]:
    with ThreadPoolExecutor(1) as pool, Cluster() as cluster:
        store = cluster.start_store("store", "--latency=2ms", "--bucket=wakedisk", "--bucket=keys")
        master_key_path = cluster.directory / "master-key"
        master_key_path.write_text(os.urandom(32).hex())
        master_key_path.chmod(0o600)
        flags = [
            "--key-store=s3://keys/test",
            f"--key-store-endpoint={store.url}",
            f"--master-key-file={master_key_path}",
        ]
        host = cluster.start_host("a", store, *flags)
        host.run_command("tenant", "create", "acme")
        host.run_command("create", "acme.1", "--size", "16M", "--tenant", "acme")
        descriptor = os.open(host.wake_file("acme.1", "--write-cache"), os.O_RDWR)
        os.pwrite(descriptor, b"x" * 4096, 0)

        store.send_request("PUT", "/_control/faults/1", {"kind": "internal_error", "bucket": "keys"})
        host.process.send_signal(signal.SIGTERM)
        host.process.wait()
        start_time = time.monotonic()
        host = cluster.start_host("a", store, *flags)
        restart_seconds = time.monotonic() - start_time
        read = pool.submit(os.pread, descriptor, 4096, 0)
        completion_times: list[float] = []
        read.add_done_callback(lambda _: completion_times.append(time.monotonic() - start_time))
        time.sleep(30 if is_control else 615)
        if host.process.poll() is not None:
            raise RuntimeError(f"the daemon has exited: {host.log_path.read_text()[-500:]}")
        store.send_request("DELETE", "/_control/faults")

        wait_until(lambda: host.try_request("GET", "/v1/disks/acme.1").body.get("export"), "resumption")
        error = read.exception(timeout=30)
        outcome = f"failed with {error}" if error else "succeeded"
        return bool(error), (
            f"the daemon started after {restart_seconds:.1f} s and has resumed the disk; "
            f"the guest's read {outcome} after {completion_times[0]:.0f} s"
        )


run_reproduction(find_bug)

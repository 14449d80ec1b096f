"""K595: after `wakedisk upgrade` back to 0.4.0, a QEMU that connected to this release is disconnected at its next pause and resume.

docs/guests.md says that an upgrade keeps guests connected on every protocol.
QEMU has negotiated an inflight region, and sends SET_INFLIGHT_FD whenever it starts the device; 0.4.0 then closes the
connection. Without `reconnect`, the guest hangs. With `--control`, the host upgrades to this release instead.
"""

# requires: seconds=70 cores=2 root=1

import json
import socket
import subprocess
import time

from harness import (
    BINARY,
    Cluster,
    find_release_binary,
    run_reproduction,
    wait_until,
)
from linux_guest import GUEST_DIRECTORY

OLD_BINARY = find_release_binary("0.4.0")


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster, socket.socket(socket.AF_UNIX) as monitor:
        store = cluster.start_store("store", "--latency=2ms")
        # A bucket that 0.4.0 has created is not finalized.
        cluster.binary = OLD_BINARY
        host = cluster.start_host("a", store)
        cluster.upgrade_host(host, "a")
        host.run_command("create", "disk", "--size", "256M")
        socket_path = json.loads(host.run_command("wake", "disk", "--protocol", "vhost-user-blk", "--json"))[
            "socket_path"
        ]
        console_path, monitor_path = cluster.directory / "console", cluster.directory / "monitor"
        arguments = (
            "SCENARIO=commit -object memory-backend-memfd,id=memory,size=512M,share=on -machine memory-backend=memory "
            f"-chardev socket,id=disk,path={socket_path} -device vhost-user-blk-pci,chardev=disk "
            f"-monitor unix:{monitor_path},server=on,wait=off"
        )
        with console_path.open("w") as console:
            subprocess.Popen([GUEST_DIRECTORY / "boot", *arguments.split()], stdout=console, stderr=console)

        def wait_for_commits(timeout_seconds: float) -> None:
            count_commits = lambda: console_path.read_text(errors="replace").count("committed ")
            expected_count = count_commits() + 2
            wait_until(lambda: count_commits() >= expected_count, "two more commits", timeout_seconds)

        wait_for_commits(300)
        command = [BINARY if is_control else OLD_BINARY, "upgrade", "--socket-dir", cluster.socket_directory / "a"]
        subprocess.run(command, env={}, check=True)
        wait_for_commits(30)
        monitor.connect(str(monitor_path))
        for command in (b"stop\n", b"cont\n"):
            monitor.sendall(command)
            time.sleep(1)
        try:
            wait_for_commits(30)
        except TimeoutError:
            lines = [line for line in host.log_path.read_text().splitlines() if "closed a guest connection" in line]
            return True, f"the guest made no commit for 30 s after `cont`; the host logged {lines}"
        return False, "the guest continued after `stop` and `cont`"


run_reproduction(find_bug)

"""K762: a UEFI guest cannot boot from vhost-user-blk if its firmware reads a contiguous file of over 32 MiB, such as a unified kernel image.

The file has 33 MiB, and 31 in the control. With `--nbd`, the disk with 33 MiB is attached over NBD.
"""

# requires: seconds=30

import json
import re
import subprocess
import sys
import threading

from harness import Cluster, run_reproduction
from linux_guest import GUEST_ROOT, QEMU_COMMAND, QEMU_ENVIRONMENT

FIRMWARE_PATH = "/usr/share/ovmf/OVMF.fd"


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        host = cluster.start_host("host", cluster.start_store("store", "--latency=2ms"))
        partition, image_path = cluster.directory / "esp", cluster.directory / "image"
        (partition / "EFI/BOOT").mkdir(parents=True)
        kernel = next(GUEST_ROOT.glob("boot/vmlinuz-*")).read_bytes()
        (partition / "EFI/BOOT/BOOTX64.EFI").write_bytes(kernel.ljust((31 if is_control else 33) << 20, b"\1"))
        subprocess.run(["qemu-img", "convert", "-O", "raw", f"fat:{partition}", image_path], check=True)
        host.run_command("import", "disk", str(image_path))
        protocol = "nbd" if "--nbd" in sys.argv else "vhost-user-blk"
        path = json.loads(host.run_command("wake", "disk", "--protocol", protocol, "--json"))["socket_path"]
        if protocol == "nbd":
            disk = f"-blockdev nbd,node-name=disk,server.type=unix,server.path={path},export=disk -device virtio-blk-pci,drive=disk"
        else:
            disk = f"-chardev socket,id=disk,path={path},reconnect=1 -device vhost-user-blk-pci,chardev=disk"
        command = (
            "-accel tcg -M q35 -m 512M "
            f"-nodefaults -display none -serial stdio -no-reboot -bios {FIRMWARE_PATH} "
            f"-object memory-backend-memfd,id=memory,size=512M,share=on -machine memory-backend=memory {disk}"
        )
        qemu = subprocess.Popen(
            [*QEMU_COMMAND, *command.split()], env=QEMU_ENVIRONMENT, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE
        )
        cluster.enter_context(qemu)
        cluster.callback(qemu.kill)
        timer = threading.Timer(400, qemu.kill)
        timer.start()
        cluster.callback(timer.cancel)
        for line in qemu.stdout:
            if match := re.search(rb'BdsDxe: (starting|failed to load) Boot\d+ "UEFI Misc Device.*', line):
                warnings = [
                    line for line in host.log_path.read_text().splitlines() if "WARN" in line or "ERROR" in line
                ]
                return match[
                    1
                ] != b"starting", f"{match[0].decode().strip()} ({len(warnings)} warnings in the host's log)"
        raise RuntimeError("the firmware did not try the disk")


run_reproduction(find_bug)

"""Runs a shell script and the tested binary in the QEMU guest of crates/wakedisk/tests/guest, which has its own cgroups."""

import re
import subprocess
import tarfile
import tempfile
from pathlib import Path

from harness import BINARY, PROJECT_DIRECTORY

GUEST_DIRECTORY = PROJECT_DIRECTORY / "target/guest"
GUEST_ROOT = GUEST_DIRECTORY / "root"
QEMU_COMMAND = [GUEST_ROOT / "usr/bin/qemu-system-x86_64"]
QEMU_COMMAND += ["-L", GUEST_ROOT / "usr/share/qemu", "-L", GUEST_ROOT / "usr/share/seabios"]
QEMU_ENVIRONMENT = {
    "LD_LIBRARY_PATH": f"{GUEST_ROOT}/usr/lib/x86_64-linux-gnu:{GUEST_ROOT}/lib/x86_64-linux-gnu",
    "QEMU_MODULE_DIR": f"{GUEST_ROOT}/usr/lib/x86_64-linux-gnu/qemu",
}
TIMEOUT_SECONDS = 500


def run_guest_scenario(scenario: str, variables: str, memory_size: str, c_programs: dict[str, str]) -> str:
    """Returns the console's output. `variables` are assignments for `scenario`, and `c_programs` sources by name."""
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        (directory / "scenario.sh").write_text(scenario)
        for name, source in c_programs.items():
            command = ["gcc", "-O1", "-static", "-xc", "-o", directory / name, "-"]
            subprocess.run(command, input=source, text=True, check=True)
        subprocess.run(["strip", "-o", directory / "wakedisk", BINARY], check=True)
        with tarfile.open(directory / "programs.tar", "w", dereference=True) as archive:
            archive.add(directory / "scenario.sh", "scenario.sh")
            for name in ["wakedisk", *c_programs]:
                archive.add(directory / name, f"bin/{name}")
            for path in re.findall(r"=> (/\S+)", subprocess.check_output(["ldd", BINARY], text=True)):
                archive.add(path, f"lib/{Path(path).name}")
        command = ["timeout", str(TIMEOUT_SECONDS), GUEST_DIRECTORY / "boot"]
        command += [f"SCENARIO=scenario HOST_PROGRAMS=1 {variables} loglevel=0", "-m", memory_size, "-cpu", "max"]
        command += ["-drive", f"file={directory}/programs.tar,format=raw,if=virtio,readonly=on"]
        console = ""
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, errors="replace") as machine:
            for line in machine.stdout:
                console += line
                print(line, end="")
                if line.startswith("scenario "):
                    machine.terminate()
    if "scenario passed" not in console:
        raise RuntimeError("the scenario did not complete")
    return console

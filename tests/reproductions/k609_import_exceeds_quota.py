"""K609: in one seed of the simulator, an import succeeds beyond its account's quota. --control runs the next seed.

The cause is not traced. Any change of the engine's schedule can make the seed pass without fixing it.
"""

# requires: seconds=5

import os
import subprocess
from pathlib import Path

from harness import PROJECT_DIRECTORY, run_reproduction, skip_reproduction

SEED = 9104067
SIMULATOR = Path(os.environ.get("WAKEDISK_SIMULATOR") or PROJECT_DIRECTORY / "target/debug/wakedisk-sim")


def find_bug(is_control: bool) -> tuple[bool, str]:
    if not SIMULATOR.exists():
        skip_reproduction(f"requires {SIMULATOR}")
    command = [SIMULATOR, f"--seed={SEED + is_control}", "--count=1"]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    if result.returncode and "quota" not in result.stdout:
        raise RuntimeError(f"the seed fails for another reason: {result.stdout[-2000:]}")
    return result.returncode != 0, " ".join(result.stdout.split())[-500:]


run_reproduction(find_bug)

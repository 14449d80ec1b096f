"""K813: `wake --on auto --discard-unflushed` of a sleeping disk fails whenever a host of this release chooses one of release 0.5.0.

The example control plane sends this
request for every wake. The control omits `--discard-unflushed`.
"""

import time

from deployment import Deployment
from harness import find_release_binary, run_reproduction

DISK_COUNT = 12


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store = deployment.start_store("store")
        host = deployment.start_host("new", store)
        deployment.start_host("old", store, binary=find_release_binary("0.5.0"))
        time.sleep(3)
        errors = []
        for index in range(DISK_COUNT):
            host.run_command("create", f"disk-{index}", "--size=8M")
            result = host.try_command(
                "wake", f"disk-{index}", "--on=auto", *([] if is_control else ["--discard-unflushed"])
            )
            errors += [result.stdout[:140]] if result.returncode else []
        return bool(errors), f"{len(errors)} of {DISK_COUNT} wakes failed: {errors[:1]}"


run_reproduction(find_bug)

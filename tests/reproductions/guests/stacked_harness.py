"""Runs a host scenario with device-mapper, loop devices and btrfs."""

from guest_harness import *

LOAD_MODULES = r"""
# With 0, Linux writes the first dirty page of a new device back at once.
echo 360000 >/proc/sys/vm/dirty_writeback_centisecs
for module in /files/stacked-modules/* /files/btrfs-modules/*; do insmod "$module"; done
"""


def run_stacked_scenario(script, programs=(), runner=run_host_scenario):
    directory = os.environ["WAKEDISK_GUEST_DIR"]
    programs = {name: shutil.which(name) for name in ["dmsetup", "mkfs.btrfs"]} | dict(programs)
    files = [f"{directory}/stacked-modules", f"{directory}/btrfs-modules"]
    return runner(LOAD_MODULES + script, timeout=240, programs=programs, files=files)

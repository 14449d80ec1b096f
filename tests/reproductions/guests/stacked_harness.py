"""Runs a host scenario with device-mapper, loop devices and btrfs."""

import glob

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


def run_with_overlay_module(script, files, **options):
    """A `runner` that loads overlayfs."""
    (module_path,) = glob.glob(f"{os.environ['WAKEDISK_GUEST_DIR']}/root/lib/modules/*/kernel/fs/overlayfs/overlay.ko")
    return run_host_scenario("insmod /files/overlay.ko\n" + script, files=[*files, module_path], **options)


def run_service_scenario(script, timeout, programs, files):
    directory = os.environ.get("WAKEDISK_PACKAGING_DIR", f"{os.environ['WAKEDISK_GUEST_DIR']}/../../packaging")
    programs |= {name: shutil.which(name) for name in ["systemd", "systemctl"]}
    files += [f"{directory}/wakedisk.service", f"{directory}/block-device.conf"]
    return run_host_scenario(SYSTEMD_SETUP + script, timeout, programs, files)

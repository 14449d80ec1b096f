"""Runs a module scenario with mkfs.xfs and the device-mapper's snapshot and thin targets."""

from module_harness import *

EXTRA_MODULE_NAMES = ["dm-bufio", "dm-bio-prison", "dm-persistent-data", "dm-thin-pool", "dm-snapshot"]


def run_xfs_scenario(script, runner=run_host_scenario):
    root = f"{os.environ['WAKEDISK_GUEST_DIR']}/root/lib/modules"
    paths = [glob.glob(f"{root}/*/kernel/**/{name}.ko", recursive=True)[0] for name in EXTRA_MODULE_NAMES]
    prefix = "".join(f"insmod /files/{name}.ko\n" for name in EXTRA_MODULE_NAMES)

    def run_with_modules(full_script, files, timeout, programs):
        full_script = full_script.replace(LOAD_MODULES, LOAD_MODULES + prefix)
        return runner(full_script, files=[*files, *paths], timeout=timeout, programs=programs)

    programs = {name: shutil.which(name) for name in ["mkfs.xfs", "mkfs.vfat", "mke2fs"]} | {
        "gnu-grep": shutil.which("grep")
    }
    return run_module_scenario(script, programs, run_with_modules)

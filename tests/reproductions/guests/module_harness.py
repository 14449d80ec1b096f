"""Runs a stacked scenario with additional kernel modules."""

from stacked_harness import *

MODULE_NAMES = ["overlay", "fat", "vfat", "nls_cp437", "nls_ascii", "nls_utf8", "fuse"]
FUNCTIONS = r"""
make_ext4() { /bin/mke2fs -q -F -t ext4 -E lazy_itable_init=0 "$@"; }
create_device() { wakedisk create "$1" --size 1G >/dev/null; wake_device "$1"; }
get_number() { echo "$((0x$(stat -c %t "$1"))):$((0x$(stat -c %T "$1")))"; }
print_errors() { grep -h 'ERROR\|WARN' /tmp/host-1.log | cut -c 1-420 | tail -n "${1:-3}"; }
"""


def run_module_scenario(script, programs=(), runner=run_host_scenario):
    root = f"{os.environ['WAKEDISK_GUEST_DIR']}/root/lib/modules"
    paths = [glob.glob(f"{root}/*/kernel/**/{name}.ko", recursive=True)[0] for name in MODULE_NAMES]
    prefix = "".join(f"insmod /files/{name}.ko\n" for name in MODULE_NAMES) + FUNCTIONS

    def run_with_modules(script, files, timeout, programs):
        return runner(prefix + script, files=[*files, *paths], timeout=330, programs=programs)

    return run_stacked_scenario(script, programs, run_with_modules)

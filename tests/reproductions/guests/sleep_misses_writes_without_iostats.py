#!/usr/bin/env python3
"""U1, P5: with `queue/iostats` 0, a sleep must not succeed without a mounted filesystem's completed writes.

A process writes through a mapping of a file on ext4 during the sleep. With --control, `iostats` stays 1.
"""

from stacked_harness import *

SOURCE = (
    open(f"{os.path.dirname(os.path.abspath(__file__))}/sleep_misses_mapped_writes.py")
    .read()
    .split('r"""')[1]
    .split('"""')[0]
)
SOURCE = SOURCE.replace(
    "ioctl(descriptor, BLKGETSIZE64, &device_size) != 0 || device_size == 0", "access(argv[3], F_OK) != 0"
)
SCRIPT = r"""
start_store
start_host 1
wakedisk create disk --size 1G
device=$(wake_device disk)
if [ "$IS_CONTROL" = 0 ]; then echo 0 >/sys/block/nbd0/queue/iostats; fi
/bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "$device" 64M
mount "$device" /mnt
head -c 4096 /dev/zero >/mnt/file
set -- $(mapped-writer /mnt/file 0 "$device" | tail -n 1)
grep ERROR /tmp/host-1.log | cut -c 1-300
if [ "$2" != 0 ]; then echo "VERDICT OK sleep was refused"; exit; fi
mkdir /second
mount "$(wake_device disk)" /second
stored_value=$(head -c 8 /second/file | tr -d ' \000')
if [ "${stored_value:-0}" -ge "$1" ]; then
  echo "VERDICT OK the disk has write $stored_value of $1"
else
  echo "VERDICT BUG sleep succeeded after $1 writes, but the disk has write ${stored_value:-0}"
fi
"""


def check_sleep():
    with tempfile.TemporaryDirectory() as directory:
        writer_path = f"{directory}/mapped-writer"
        subprocess.run(["cc", "-x", "c", "-o", writer_path, "-"], input=SOURCE, text=True, check=True)
        return run_stacked_scenario(SCRIPT, {"mapped-writer": writer_path})


run_check(check_sleep)

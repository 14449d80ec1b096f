"""K763: buffered writes to a filesystem on a loop device stop the daemon that serves its file, if both share a cgroup v1 memory limit.

The control's writer has a cgroup of its own with the same limit.
"""

# requires: seconds=160 memory_gib=16

import re

from harness import run_reproduction
from linux_guest import run_guest_scenario

SCENARIO = r"""
. /cluster.sh
trap - EXIT
mkdir /tmp/sockets-1
mount -t tmpfs tmpfs /tmp/sockets-1
mount -t cgroup -o memory cgroup /sys/fs/cgroup
for group in daemon writer; do
  mkdir /sys/fs/cgroup/$group
  echo 768M >/sys/fs/cgroup/$group/memory.limit_in_bytes
done
start_store
yes abcdefgh | head -c 4194304 >/tmp/pattern
echo $$ >/sys/fs/cgroup/daemon/cgroup.procs
wakedisk host --store s3://wakedisk/test --name host --listen 127.0.0.1:7001 --memory-limit 32M --page-cache-size 16M \
  --cache-size 64M --cache-dir /tmp/cache --socket-dir /tmp/sockets-1 >/tmp/host.out 2>/tmp/host.log &
daemon_pid=$!
echo $$ >/sys/fs/cgroup/cgroup.procs
wait_until grep listening /tmp/host.out
wakedisk create disk --size 8G >/dev/null
wakedisk create other --size 1G >/dev/null
other_file=$(wake_file other)
losetup /dev/loop0 "$(wake_file disk --write-cache)"
/bin/mke2fs -q -F -t ext4 /dev/loop0
mount /dev/loop0 /mnt
sh -c "echo \$\$ >/sys/fs/cgroup/$WRITER_GROUP/cgroup.procs; while :; do cat /tmp/pattern; done >/mnt/output" &
(while dd if=/tmp/pattern of="$other_file" bs=4k count=1 conv=notrunc status=none; do echo >>/tmp/flushes; sleep 1; done) &
: >>/tmp/flushes
previous='' stall_seconds=0
for _ in $(seq 24); do
  sleep 5
  current="sectors=$(awk '{ print $7 }' /sys/block/loop0/stat) other_disk_flushes=$(wc -l </tmp/flushes)"
  if [ "$current" = "$previous" ]; then stall_seconds=$((stall_seconds + 5)); else stall_seconds=0; fi
  previous=$current
  echo "$current stall_seconds=$stall_seconds" $(grep -E '^(rss|shmem|dirty|writeback) ' /sys/fs/cgroup/daemon/memory.stat)
done
for task in /proc/$daemon_pid/task/*; do
  if grep -q 'State:.D' $task/status; then echo "$(cat $task/comm):" $(head -n 4 $task/stack | cut -d ' ' -f 2); fi
done
"""


def find_bug(is_control: bool) -> tuple[bool, str]:
    # As on a large host, the global dirty threshold exceeds the cgroup's limit. The guest touches about 1.5 GiB.
    console = run_guest_scenario(SCENARIO, f"WRITER_GROUP={'writer' if is_control else 'daemon'}", "12G", {})
    stall_seconds = max(map(int, re.findall(r"stall_seconds=(\d+)", console)))
    return stall_seconds >= 30, f"the loop device and another disk both made no progress for {stall_seconds} s"


run_reproduction(find_bug)

"""K760: the pages of a vhost-user guest that the daemon writes first are charged to the daemon's cgroup, and outlive it.

The VMM populates its memory, and returns it to the host after its first request, as a balloon does. The control's VMM keeps it. With
`--sparse`, the VMM never populates it, and must be refused.
"""

# requires: seconds=120 memory_gib=4

import re
import sys

from harness import run_reproduction
from linux_guest import run_guest_scenario

VMM_SOURCE = r"""
#define _GNU_SOURCE
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>
#include <linux/virtio_ring.h>
static int connection;
static void send_message(uint32_t request, void *payload, uint32_t size, int descriptor) {
  uint32_t header[3] = {request, 1, size};
  struct iovec parts[2] = {{header, 12}, {payload, size}};
  char control[CMSG_SPACE(sizeof(int))] = {0};
  struct msghdr message = {.msg_iov = parts, .msg_iovlen = 2};
  if (descriptor >= 0) {
    message.msg_control = control, message.msg_controllen = sizeof control;
    struct cmsghdr *rights = CMSG_FIRSTHDR(&message);
    rights->cmsg_level = SOL_SOCKET, rights->cmsg_type = SCM_RIGHTS, rights->cmsg_len = CMSG_LEN(sizeof(int));
    memcpy(CMSG_DATA(rights), &descriptor, sizeof(int));
  }
  sendmsg(connection, &message, MSG_NOSIGNAL);
}
/* Usage: vmm SOCKET MIB_COUNT sparse|balloon|populated. Reads the disk into guest memory, 256 KiB at a time, and then idles. */
int main(int count, char **arguments) {
  uint64_t request_size = 256 << 10, request_count = atoi(arguments[2]) * 4, size = (request_count + 1) * request_size;
  int memory_file = memfd_create("guest", 0), kick = eventfd(0, 0), call = eventfd(0, 0);
  if (ftruncate(memory_file, size)) return 1;
  char *memory = mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED | (strcmp(arguments[3], "sparse") ? MAP_POPULATE : 0), memory_file, 0);
  struct sockaddr_un address = {AF_UNIX};
  strcpy(address.sun_path, arguments[1]);
  connection = socket(AF_UNIX, SOCK_STREAM, 0);
  if (connect(connection, (void *)&address, sizeof address)) return 1;
  uint64_t base = (uint64_t)memory, features = 1ull << 32 | 1 << 9, table[5] = {1, 0, size, base, 0}, index = 0;
  uint64_t rings[5] = {0, base, base + 8192, base + 4096, 0};
  uint32_t queue_size[2] = {0, 128};
  send_message(3, 0, 0, -1), send_message(2, &features, 8, -1), send_message(5, table, 40, memory_file);
  send_message(8, queue_size, 8, -1), send_message(9, rings, 40, -1), send_message(10, &index, 8, -1);
  send_message(13, &index, 8, call), send_message(12, &index, 8, kick);
  struct vring_desc *descriptors = (void *)memory;
  struct vring_avail *available = (void *)(memory + 4096);
  volatile struct vring_used *used = (void *)(memory + 8192);
  uint64_t number, value = 1, *header = (void *)(memory + 12288);
  for (number = 0; number < request_count; number++) {
    header[1] = number * request_size / 512;
    descriptors[0] = (struct vring_desc){12288, 16, 1, 1};
    descriptors[1] = (struct vring_desc){(number + 1) * request_size, request_size, 3, 2};
    descriptors[2] = (struct vring_desc){12304, 1, 2, 0};
    __atomic_store_n(&available->idx, number + 1, __ATOMIC_SEQ_CST);
    if (write(kick, &(uint64_t){1}, 8) != 8) return 1;
    struct pollfd events[2] = {{call, POLLIN}, {connection, POLLIN}};
    while (used->idx != (uint16_t)(number + 1) && poll(events, 2, -1) > 0 && !events[1].revents)
      if (read(call, &value, 8) != 8) return 1;
    if (events[1].revents || memory[12304]) break;
    if (number == 0 && !strcmp(arguments[3], "balloon")) madvise(memory + request_size, size - request_size, MADV_REMOVE);
  }
  printf("read_mib=%lu\n", number / 4), fflush(stdout);
  pause();
}
"""

SCENARIO = r"""
. /cluster.sh
trap - EXIT
mount -t cgroup2 cgroup /sys/fs/cgroup
echo +memory >/sys/fs/cgroup/cgroup.subtree_control
group=/sys/fs/cgroup/daemon
mkdir $group /sys/fs/cgroup/vmm /tmp/tmpfs
mount -t tmpfs tmpfs /tmp/tmpfs
# docs/performance.md: 2 x 64M, 16M of pages, 256M of journals, 64M of cache, and 256M for one connection are 720M.
echo 768M >$group/memory.max
start_daemon() {
  : >/tmp/host.out
  sh -c "echo \$\$ >$group/cgroup.procs; exec wakedisk host --store s3://wakedisk/test --name host --listen 127.0.0.1:7001 \
    --memory-limit 64M --page-cache-size 16M --cache-size 64M --cache-dir /tmp/cache --socket-dir /tmp/tmpfs/sockets" \
    >/tmp/host.out 2>>/tmp/host.log &
  daemon_pid=$!
  wait_until sh -c "grep listening /tmp/host.out || ! grep -q '^State:.[RSD]' /proc/$daemon_pid/status"
}
report_group() {
  echo "$1: shmem_mib=$(($(awk '$1 == "shmem" { print $2 }' $group/memory.stat) >> 20))" \
    "oom_kills=$(awk '$1 == "oom_kill" { print $2 }' $group/memory.events)"
}
start_store
start_daemon
wakedisk create disk --size 4G >/dev/null
socket=$(wakedisk wake disk --protocol vhost-user-blk --json | sed -n 's/.*"socket_path": "\(.*\)".*/\1/p')
report_group before
sh -c "echo \$\$ >/sys/fs/cgroup/vmm/cgroup.procs; exec vmm $socket 1024 $MEMORY_MODE" >/tmp/vmm.out &
wait_until grep read_mib /tmp/vmm.out
cat /tmp/vmm.out
sleep 1
report_group after
echo "vmm_shmem_mib=$(($(awk '$1 == "shmem" { print $2 }' /sys/fs/cgroup/vmm/memory.stat) >> 20))"
if ! wakedisk status disk >/dev/null 2>&1; then
  for attempt in 1 2 3; do
    start_daemon
    sleep 2
    report_group "restart $attempt"
    if wakedisk status disk >/dev/null 2>&1; then echo "the daemon runs again"; break; fi
  done
fi
"""


def find_bug(is_control: bool) -> tuple[bool, str]:
    mode = "populated" if is_control else "sparse" if "--sparse" in sys.argv else "balloon"
    console = run_guest_scenario(SCENARIO, f"MEMORY_MODE={mode}", "3G", {"vmm": VMM_SOURCE})
    shared_mib, kill_count = map(int, re.search(r"after: shmem_mib=(\d+) oom_kills=(\d+)", console).groups())
    return (
        kill_count > 0 or shared_mib > 256,
        f"the daemon's cgroup has {shared_mib} MiB of shared memory and {kill_count} OOM kills; {re.findall(r'read_mib=[0-9]+', console)}",
    )


run_reproduction(find_bug)

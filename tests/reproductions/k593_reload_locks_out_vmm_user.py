"""K593: after `systemctl reload wakedisk`, the user of `wake --user` cannot connect to its socket.

systemd applies `RuntimeDirectoryMode=0700` before each `Exec*` command, which removes the search permission that the daemon
has added to /run/wakedisk. The control omits the reload.
"""

# requires: seconds=40 memory_gib=3

from harness import run_reproduction
from systemd_guest import parse_results, run_guest_script

SCRIPT = """
systemctl start wakedisk; wait_for_host
wakedisk create disk --size 64M
SOCKET=$(wakedisk wake disk --user vmm --json | get_field socket_path)
connect_as_vmm() { /usr/bin/setpriv --reuid 1000 --regid 1000 --clear-groups nbdinfo --size "nbd+unix:///disk?socket=$SOCKET" 2>&1; }
echo "RESULT before=$(connect_as_vmm)"
TRIGGER
sleep 10
echo "RESULT after=$(connect_as_vmm)"
echo "RESULT mode=$(stat -c %a /run/wakedisk)"
echo "RESULT hosts=$(wakedisk hosts | tail -n 1)"
"""


def find_bug(is_control: bool) -> tuple[bool, str]:
    results = parse_results(
        run_guest_script(SCRIPT.replace("TRIGGER", "" if is_control else "systemctl reload wakedisk"))
    )
    expected_size = str(64 << 20)
    if results["before"] != expected_size:
        raise RuntimeError(f"the first connection failed: {results}")
    return results["after"] != expected_size, str(results)


run_reproduction(find_bug)

"""K583: every open file fails if the mount service is killed while the daemon is down.

Only that service then has the FUSE connections. The control restarts the two units one after the other.
"""

# requires: seconds=40 memory_gib=3

from harness import run_reproduction
from systemd_guest import parse_results, run_guest_script

SCRIPT = """
systemctl start wakedisk; wait_for_host
wakedisk create disk --size 64M
exec 5<>"$(wakedisk wake disk --protocol file --json | get_field file_path)"
write_file() { echo data | dd conv=notrunc,fsync 2>&1 >&5 | grep error || echo ok; }
echo "RESULT before=$(write_file)"
TRIGGER
echo "RESULT restart_status=$?"
wait_for_host
echo "RESULT after=$(write_file)"
echo "RESULT state=$(wakedisk status disk | grep '^state' | tr -s ' ')"
METRICS='^wakedisk_(resumptions|refused_resumptions|guest_failed_requests|lost_exports)_total'
echo "RESULT metrics=$(curl -s -H "Authorization: Bearer $WAKEDISK_TOKEN" $WAKEDISK_API/metrics | grep -E "$METRICS" | xargs)"
"""
KILL_DURING_RESTART = "systemctl stop wakedisk; systemctl kill --signal=KILL wakedisk-mount; systemctl start wakedisk"
SEQUENTIAL_RESTART = "systemctl restart wakedisk && wait_for_host && systemctl restart wakedisk-mount"


def find_bug(is_control: bool) -> tuple[bool, str]:
    results = parse_results(
        run_guest_script(SCRIPT.replace("TRIGGER", SEQUENTIAL_RESTART if is_control else KILL_DURING_RESTART))
    )
    if results["before"] != "ok":
        raise RuntimeError(f"the first write failed: {results}")
    return results["after"] != "ok", str(results)


run_reproduction(find_bug)

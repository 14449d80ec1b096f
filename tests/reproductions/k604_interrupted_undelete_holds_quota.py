"""K604: an undelete that a crash has interrupted keeps its share of the quota, so its own repetition gets `quota_exceeded`.

The documents promise that deleted disks do not count, that a crashed host's requests stay reserved for a minute, and that an
interrupted undelete can be repeated. Here the account has no live disk, and its only disk cannot be undeleted for over two
minutes. The control has the same crash one step earlier, before the new head is reserved.
"""

# requires: seconds=150

import json
import time

from harness import TOKEN, Cluster, run_reproduction

UNDELETE_TIMEOUT = 140


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store, token_path = cluster.start_store("store", "--latency=5ms..20ms"), cluster.directory / "tokens.json"
        tokens = [
            {"name": "hosts", "token": TOKEN, "scope": "host"},
            {"name": "team", "token": "team-token", "scope": "prefix=team.", "quota": {"disks": 1}},
        ]
        token_path.write_text(json.dumps(tokens))
        host = cluster.start_host("host", store, f"--token-file={token_path}")
        host.run_command("create", "team.vm", "--size=16M")
        host.run_command("delete", "team.vm")

        # Incarnation 0 is the deleted head, and 1 the undelete's reservation.
        held_key = f"heads/team.vm/0000000{1 if is_control else 0}"
        store.send_request(
            "PUT", "/_control/faults/1", {"kind": "drop_request", "request_kind": "put", "key_contains": held_key}
        )
        with host.spawn_command("undelete", "team.vm", "--timeout=5s"):
            time.sleep(2)
            host.process.kill()
            host.process.wait()
        store.send_request("DELETE", "/_control/faults/1")
        host = cluster.start_host("host", store, f"--token-file={token_path}", port=host.port)

        start = time.monotonic()
        while (result := host.try_command("undelete", "team.vm", "--json")).returncode:
            if time.monotonic() > start + UNDELETE_TIMEOUT:
                break
            time.sleep(2)
        live_names = [disk["name"] for disk in host.run_json_command("list")["disks"]]
        has_bug = "quota_exceeded" in result.stdout and not live_names
        output = " ".join(result.stdout.split())
        assert has_bug or result.returncode == 0, f"unexpected output={output}"
        return has_bug, f"undelete after {time.monotonic() - start:.0f} s: {output}; live disks={live_names}"


run_reproduction(find_bug)

"""K580: while `master-key-command` fails, as in an outage of a KMS, a crashed daemon does not start, so plaintext guests stall too.

In the control the key store is down instead: the daemon starts, and the plaintext disk's guest continues.
"""

from deployment import Deployment
from harness import NbdClient, run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store, key_store = deployment.start_store("store"), deployment.start_store("key-store")
        outage_path = deployment.directory / "kms-outage"
        command = f"test ! -e {outage_path} && /bin/cat {deployment.directory / 'master-key'}"
        flags = [
            "--key-store=s3://keys/test",
            f"--key-store-endpoint={key_store.url}",
            f"--master-key-command={command}",
        ]
        host = deployment.start_host("host", store, *flags)
        host.run_command("create", "plaintext", "--size=64M")
        guest = NbdClient(host, "plaintext")
        guest.write_bytes(0, b"u" * 4096)
        key_store.kill_process() if is_control else outage_path.touch()
        host.kill_process()
        for _ in range(5):
            try:
                deployment.start_host("host", store, *flags, port=host.port)
                break
            except RuntimeError as error:
                last_error = str(error).strip().splitlines()[-1]
        else:
            return True, f"5 starts after the crash failed: {last_error}"
        guest.connect_socket()
        if guest.read_bytes(0, 1) != b"u":
            raise RuntimeError("the resumed disk lacks its unflushed write")
        return False, "the daemon started, and the plaintext disk's guest has its unflushed write"


run_reproduction(find_bug)

"""K580: a host refuses to start, and so strands a plaintext guest, if a moved key store is lost.

docs/tenants.md promises that with a missing key "no other tenant waits", and docs/internals/encryption.md that "moves need no
further step". The key store is copied to another bucket, the host is restarted with it, and that bucket then loses its
objects. With `--control`, the key store is lost without having been moved.
"""

import os

from deployment import KEY_BUCKET, TenantCluster
from harness import BLOCK_SIZE, NBD_READ, AttachedClient, NbdClient, run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    with TenantCluster() as cluster:
        bucket = KEY_BUCKET if is_control else "moved-keys"
        arguments = [f"--key-store=s3://{bucket}/test", f"--master-key-file={cluster.master_key_path}"]
        host = cluster.start_tenant_host("host")
        host.send_request("PUT", "/v1/tenants/acme", {})
        cluster.store.send_request("POST", f"/_control/buckets/{KEY_BUCKET}/copy/moved-keys")
        host.process.terminate()
        host.process.wait()
        host = cluster.start_host("host", cluster.store, *arguments)
        host.send_request("PUT", "/v1/disks/plain", {"size": 1 << 20})
        guest, data = NbdClient(host, "plain", timeout=60), os.urandom(BLOCK_SIZE)
        guest.write_and_flush(0, data)
        cluster.store.send_request("DELETE", f"/_control/buckets/{bucket}/objects")
        host.process.terminate()
        host.process.wait()
        try:
            cluster.start_host("host", cluster.store, *arguments)
        except RuntimeError as error:
            if "key store" not in str(error):
                raise
            return True, f"the host refuses to start: {str(error).strip().splitlines()[-1][:220]}"
        is_intact = AttachedClient(guest.attachment, 60).send_command(NBD_READ, 0, BLOCK_SIZE) == data
        return not is_intact, f"the host has started; the plaintext guest reads its data: {is_intact}"


run_reproduction(find_bug)

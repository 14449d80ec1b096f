"""K791: `tenant adopt` accepts a copy of the key store that lacks a key of 0.5.0, if only the endpoint has changed.

A host of 0.5.0 rotates the key after the copy, and writes with the new one. Its replacement has this release, the
copy's endpoint and an empty cache. After `adopt`, docs/tenants.md allows the deletion of the old key store. With
`--control`, the rotation precedes the copy.
"""

# requires: seconds=20

from deployment import KEY_BUCKET, Deployment, check_block, create_written_disk, describe_result, empty_bucket
from harness import find_release_binary, run_reproduction
from s3_client import list_objects, send_s3_request

OLD_BINARY = find_release_binary("0.5.0")


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store, old_key_store, new_key_store = map(deployment.start_store, ("store", "old-keys", "new-keys"))
        host = deployment.start_host(
            "old", store, f"--key-store-endpoint={old_key_store.url}", has_key_store=True, binary=OLD_BINARY
        )
        host.run_command("tenant", "create", "acme")
        if is_control:
            host.run_command("tenant", "rotate", "acme")
        for key in list_objects(old_key_store, bucket=KEY_BUCKET):
            content = send_s3_request(old_key_store, "GET", key, bucket=KEY_BUCKET)
            send_s3_request(new_key_store, "PUT", key, content, bucket=KEY_BUCKET)
        if not is_control:
            host.run_command("tenant", "rotate", "acme")
        data = create_written_disk(host, "db", "--tenant=acme")
        host.stop_process()
        host = deployment.start_host("new", store, f"--key-store-endpoint={new_key_store.url}", has_key_store=True)
        if (result := host.try_command("tenant", "adopt")).returncode:
            return False, f"`tenant adopt` was refused: {describe_result(result)}"
        empty_bucket(old_key_store, KEY_BUCKET)
        block_state = check_block(host, "db", data)
        return block_state != "intact", f"`tenant adopt` succeeded; the flushed block: {block_state}"


run_reproduction(find_bug)

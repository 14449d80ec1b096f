"""R4: on MinIO, new keys that are read-only stop every delete, although the previous keys are valid and serve the PUTs.

Default settings; needs `minio` and `curl` on PATH. With --control, the new keys are mistyped instead.
"""

from minio_support import *
from rotation_support import *


def create_read_only_credentials(store):
    statement = {"Effect": "Allow", "Action": ["s3:GetObject", "s3:ListBucket"], "Resource": ["arn:aws:s3:::*"]}
    policy = json.dumps({"Version": "2012-10-17", "Statement": [statement]})
    body = urllib.parse.urlencode({"Action": "AssumeRole", "Version": "2011-06-15", "Policy": policy})
    signing = ["--aws-sigv4", "aws:amz:us-east-1:sts", "--user", f"script:{SECRET}"]
    text = subprocess.check_output(["curl", "-s", "--noproxy", "*", *signing, "-d", body, f"{store.url}/"], text=True)
    require("SessionToken" in text, f"AssumeRole failed: {text}")
    fields = {"access_key_id": "AccessKeyId", "secret_access_key": "SecretAccessKey", "session_token": "SessionToken"}
    return "[default]\n" + "".join(
        f"aws_{key} = {re.search(f'<{tag}>(.*?)<', text)[1]}\n" for key, tag in fields.items()
    )


def run_test():
    with Cluster() as cluster:
        store, path = start_minio(cluster), f"{cluster.directory}/credentials"
        write_credentials(path, "script", SECRET)
        environment = {"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_SHARED_CREDENTIALS_FILE": path}
        host = cluster.start_host("host", store, environment=environment)
        client = NbdClient(wake_disk(host, "disk", MIB))
        if IS_CONTROL:
            write_credentials(path, "script", "mistyped")
        else:
            replace_file(path, create_read_only_credentials(store))
        require(wait_until(lambda: "previous ones stay in use" in read_log(host), 20), "the new keys were not loaded")
        flush_blocks(client, range(20))
        send_request(host, "POST", "/v1/disks/disk/sleep")
        send_request(host, "POST", "/v1/disks/disk/purge", {})
        status, output = run_command(host, "gc")
        print("gc:", output)
        wait_until(lambda: not list_commit_objects(store), 30, 1)
        pack_count, commit_count = len(list_objects(store, "wakedisk", "test/packs/")), len(list_commit_objects(store))
        verdict = (
            f"gc exited with {status}; {pack_count} packs and {commit_count} commit objects of the purged disk remain"
        )
        return status != 0 or pack_count > 0, verdict


run_main(run_test)

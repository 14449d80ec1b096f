"""Runs a private MinIO on loopback."""

import subprocess

from harness import Cluster, Server, allocate_port, find_program, wait_until
from s3_client import ACCESS_KEY_ID, SECRET_ACCESS_KEY, send_s3_request


def start_minio(cluster: Cluster, drive_count: int = 1, port: int = 0) -> Server:
    """The drives are minio/1 to minio/`drive_count` in the cluster's directory. Later hosts get MinIO's access key."""
    address, log_path = f"127.0.0.1:{port or allocate_port()}", cluster.directory / "minio.log"
    environment = {"MINIO_ROOT_USER": ACCESS_KEY_ID, "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY, "MINIO_CI_CD": "1"}
    environment |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CALLHOME_ENABLE": "off"}
    environment |= {"GOMAXPROCS": "4", "HOME": str(cluster.directory)}
    drives = "minio/1" if drive_count == 1 else f"minio/{{1...{drive_count}}}"
    # MinIO refuses writes to a filesystem that is nearly full.
    if not (cluster.directory / "minio").exists():
        (cluster.directory / "minio").symlink_to(cluster.socket_directory, target_is_directory=True)
    with log_path.open("w") as log:
        command = [find_program("minio"), "server", drives, "--address", address]
        process = subprocess.Popen(command, cwd=cluster.directory, env=environment, stdout=log, stderr=log, text=True)
    cluster.enter_context(process)
    cluster.callback(process.kill)
    cluster.extra_environment["AWS_ACCESS_KEY_ID"] = ACCESS_KEY_ID
    wait_until(lambda: "API: http" in log_path.read_text(), "the start of MinIO", 120)
    store = Server(process, f"http://{address}", log_path)
    if b"<Name>wakedisk<" not in send_s3_request(store, "GET", bucket=""):
        send_s3_request(store, "PUT")
    return store

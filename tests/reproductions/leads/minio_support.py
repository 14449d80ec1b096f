"""Adds MinIO to store_support."""

from store_support import *


def start_minio(cluster, address=None, buckets=("wakedisk", "backup"), environment={}, drive_count=1):
    if not address:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
    environment = {
        "MINIO_ROOT_USER": "script",
        "MINIO_ROOT_PASSWORD": SECRET,
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        "MINIO_CALLHOME_ENABLE": "off",
        "MINIO_CI_CD": "1",
        "GOMAXPROCS": "4",
        "HOME": cluster.directory,
        **environment,
    }
    with open(f"{cluster.directory}/minio.log", "w") as log:
        process = subprocess.Popen(
            [
                shutil.which("minio"),
                "server",
                "data" if drive_count == 1 else f"data/{{1...{drive_count}}}",
                "--certs-dir",
                "certs",
                "--address",
                address,
            ],
            cwd=cluster.directory,
            env=environment,
            stdout=log,
            stderr=log,
        )
    process.log_path, process.url = log.name, f"http://{address}"
    cluster.processes.append(process)
    require(wait_until(lambda: "API: http" in read_log(process), 60), "MinIO did not start")
    for bucket in buckets:
        if f"<Name>{bucket}<".encode() not in send_s3_request(process, "GET", "/"):
            send_s3_request(process, "PUT", f"/{bucket}")
    return process


def stop_process(process):
    process.terminate()
    return process.wait(120)

"""A minimal Signature Version 4 client for the harness's own store, with static dummy credentials."""

import asyncio
import base64
import contextlib
import datetime
import hashlib
import hmac
import re
import time
from urllib.parse import quote

from cluster import BUCKET, MINIO_USER, SECRET_KEY, send_http


class S3Client:
    def __init__(self, port: int, bucket: str = BUCKET) -> None:
        self.port, self.bucket = port, bucket

    async def send_request(
        self, method: str, key: str, body: bytes = b"", query: dict[str, str] | None = None
    ) -> bytes:
        """Returns the response body. A 5xx status is retried, because injected faults also affect this client."""
        timestamp, path = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), f"/{self.bucket}/{quote(key)}".rstrip("/")
        query_string = "&".join(f"{name}={quote(value, safe='')}" for name, value in sorted((query or {}).items()))
        headers = {
            "host": f"127.0.0.1:{self.port}",
            "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
            "x-amz-date": timestamp,
        }
        canonical_request = "\n".join(
            [
                method,
                path,
                query_string,
                *(f"{name}:{value}" for name, value in headers.items()),
                "",
                ";".join(headers),
                "UNSIGNED-PAYLOAD",
            ]
        )
        scope, signature = f"{timestamp[:8]}/us-east-1/s3/aws4_request", f"AWS4{SECRET_KEY}".encode()
        signed_text = (
            f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical_request.encode()).hexdigest()}"
        )
        for message in [*scope.split("/"), signed_text]:
            signature = hmac.digest(signature, message.encode(), "sha256")
        authorization = f"AWS4-HMAC-SHA256 Credential={MINIO_USER}/{scope}, SignedHeaders={';'.join(headers)}, Signature={signature.hex()}"
        del headers["host"]
        target = f"{path}?{query_string}" if query else path
        headers |= {"Authorization": authorization} | (
            {"Content-MD5": base64.b64encode(hashlib.md5(body).digest()).decode()} if method == "POST" else {}
        )
        response = (503, {}, b"")
        for _ in range(600):
            with contextlib.suppress(OSError):
                if (response := await send_http(self.port, method, target, body, headers))[0] not in (500, 503):
                    break
            await asyncio.sleep(0.1)
        status, _, content = response
        assert status < 300, f"{method} key={key} status={status} {content[:300]!r}"
        return content

    async def delete_keys(self, keys: list[str]) -> None:
        for index in range(0, len(keys), 1000):
            objects = "".join(f"<Object><Key>{key}</Key></Object>" for key in keys[index : index + 1000])
            await self.send_request("POST", "", f"<Delete>{objects}</Delete>".encode(), {"delete": ""})

    async def list_keys(self, prefix: str) -> list[str]:
        return list(await self.list_objects(prefix))

    async def list_objects(self, prefix: str) -> dict[str, tuple[int, float]]:
        """Returns the size and the Unix modification time by key."""
        objects: dict[str, tuple[int, float]] = {}
        query = {"list-type": "2", "prefix": prefix}
        while True:
            content = (await self.send_request("GET", "", query=query)).decode()
            for entry in re.findall("<Contents>(.*?)</Contents>", content):
                fields = dict(re.findall(r"<(\w+)>([^<]*)</", entry))
                objects[fields["Key"]] = (
                    int(fields["Size"]),
                    datetime.datetime.fromisoformat(fields["LastModified"]).timestamp(),
                )
            if "<IsTruncated>true" not in content:
                return objects
            query["continuation-token"] = re.findall("<NextContinuationToken>(.*?)<", content)[0]

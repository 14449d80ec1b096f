"""A minimal S3 client for a script's own store, with static credentials. Keys are relative to the cluster's prefix."""

import hashlib
import hmac
import http.client
import re
import time
import urllib.parse
from contextlib import closing, suppress

from harness import Server

ACCESS_KEY_ID, SECRET_ACCESS_KEY, KEY_PREFIX = "script", "wakedisk-secret", "test/"
ATTEMPT_COUNT = 100


def sign_request(store: Server, method: str, path: str, query_string: str) -> dict[str, str]:
    """Returns the request's headers."""
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers = {"host": f"127.0.0.1:{store.port}", "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}
    header_lines, header_names = "".join(f"{name}:{value}\n" for name, value in headers.items()), ";".join(headers)
    canonical_request = f"{method}\n{path}\n{query_string}\n{header_lines}\n{header_names}\nUNSIGNED-PAYLOAD"
    scope, signature = f"{timestamp[:8]}/us-east-1/s3/aws4_request", f"AWS4{SECRET_ACCESS_KEY}".encode()
    request_hash = hashlib.sha256(canonical_request.encode()).hexdigest()
    for message in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}"]:
        signature = hmac.digest(signature, message.encode(), "sha256")
    fields = f"Credential={ACCESS_KEY_ID}/{scope}, SignedHeaders={header_names}, Signature={signature.hex()}"
    return headers | {"authorization": f"AWS4-HMAC-SHA256 {fields}"}


def send_s3_request(
    store: Server, method: str, key: str = "", body: bytes = b"", query: dict | None = None, bucket: str = "wakedisk"
) -> bytes:
    """An empty `key` addresses the bucket. Raises `KeyError` for an absent object, and retries other errors."""
    path = f"/{bucket}/{urllib.parse.quote(KEY_PREFIX + key)}" if key else f"/{bucket}"
    query_string = urllib.parse.urlencode(sorted((query or {}).items()), safe="", quote_via=urllib.parse.quote)
    content = b""
    for _ in range(ATTEMPT_COUNT):
        connection = http.client.HTTPConnection("127.0.0.1", store.port, timeout=120)
        with suppress(OSError, http.client.HTTPException), closing(connection):
            target = f"{path}?{query_string}" if query else path
            connection.request(method, target, body, sign_request(store, method, path, query_string))
            response = connection.getresponse()
            content = response.read()
            if response.status == 404:
                raise KeyError(key)
            if response.status < 300:
                return content
        time.sleep(0.1)
    raise RuntimeError(f"{method} of key={key!r} failed {ATTEMPT_COUNT} times: {content[:300]!r}")


def list_objects(store: Server, prefix: str = "", bucket: str = "wakedisk") -> dict[str, int]:
    """Returns the size by key."""
    objects, query = {}, {"list-type": "2", "prefix": KEY_PREFIX + prefix}
    while True:
        content = send_s3_request(store, "GET", query=query, bucket=bucket).decode()
        for entry in re.findall("<Contents>(.*?)</Contents>", content):
            fields = dict(re.findall(r"<(\w+)>([^<]*)</", entry))
            objects[fields["Key"].removeprefix(KEY_PREFIX)] = int(fields["Size"])
        if not (token := re.search("<NextContinuationToken>(.*?)<", content)):
            return objects
        query["continuation-token"] = token[1]

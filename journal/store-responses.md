# Responses that prove what the store did

## Problem

Any 2xx with an ETag counted as a stored object. Behind a proxy with a maintenance page, a 2 s outage acknowledged
flushes that never reached the store. The same kind of fault had more instances:

| Response | Effect |
|---|---|
| A page with 200, for a GET | It became the object. A conditional write then saw a rival, and a takeover saw damage |
| `NoSuchKey` for a proxy's own missing error page | The requested object counted as absent |
| A 302 for a PUT | The client followed it with a GET, whose 200 counted |
| A listing of another prefix, or with entries missing | It counted as complete |
| A delete result that names no key; an error without a key | The keys counted as deleted; `object_store` panicked, which aborts a host |
| A key with `//` in a listing | The whole page failed, forever |
| An enormous `Content-Length` | It was allocated up front |
| A failed renewal, five minutes before the keys expire | Every request failed with it |
| One flipped bit in a range | The guest got an I/O error |

## Options

| Option | Outcome |
|---|---|
| Check responses in an `HttpService` under `object_store`'s client | Not built. It would parse each listing and delete twice and rewrite them to avoid the panics, and cannot add a signed query parameter. `object_store` also sends CreateSession to AWS whatever the endpoint |
| **Build the four requests ourselves**, with `object_store`'s signer and credential providers | Chosen. Bucket URLs and encryption headers had to be rebuilt, in about 50 lines |
| Prove a GET by user metadata that binds the key | Objects of earlier releases have none, and some tools drop it when they copy a bucket |
| Prove a GET by `x-amz-request-id` | An error page that is itself hosted on S3 has one. It remains a secondary check |
| **Prove a GET by a nonce in `response-content-type`** | Chosen. It works for ranges and old objects, costs no request, and defeats caching proxies |
| Learn the proofs only in the start-up probe | A takeover and `fsck` use other hosts' log stores without a probe. Instead every proof is demanded until a discovery shows that the store lacks it |
| Learn again when a proof goes missing | A flapping proxy would lower the demands exactly when they matter. They are frozen after the probe |

A PUT needs no learned state: the checksum, the MD5 and a read-back are tried in order, and each is a proof by itself.
dev-store and MinIO echo the checksum. No test has run against AWS, Ceph or R2.

## Scratch keys

A log store that failed deletes was probed every few seconds, and kept three keys each time. The probe now starts with a
delete, which adds one round trip to a host's start. Keys of interrupted probes are swept by two listings ten minutes
apart. A timestamp in the key would need synchronized clocks, and would not cover the keys of earlier releases.

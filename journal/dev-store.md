# dev-store: an S3 server that is not the bottleneck

Every benchmark figure is quoted against dev-store, so its own delay is an error in all of them. It has to carry the
standard store's limits (14,000 writes/s and 22,000 reads/s) and the fleet's 6 GB/s, and add almost nothing to the
modelled time.

## Decisions

These were reasoned; the alternatives were not built.

- **hyper instead of s3s.** Faults must close a connection without a response, the clock must start before the body
  arrives, and responses must be paced. All three sit outside an S3 framework's handlers. The router also needs raw
  requests.
- **Deadlines, not sleeps.** The moments of effect and of response are fixed relative to the request's arrival.
  Receiving, hashing and writing the file precede the effect. A large response leaves in 1 MiB pieces on the modelled
  schedule, and only its last byte waits for the end.
- **A timer thread.** Tokio rounds deadlines up to a millisecond. Subtracting that bias would make some responses early,
  which would flatter every benchmark.
- **One copy of an upload.** Keeping hyper's frames would retain whole read buffers for each small object. Reads from
  memory copy nothing.
- **A bulk delete can make a token balance negative.** If it needed 1,000 tokens at once, a steady PUT load would starve
  it, and garbage collection could never disturb flushes, which is the effect to be measured.
- **A stateless router on each client machine, sharding by the whole key.** A central router would carry all bytes;
  sharding by partition would use at most four machines. Each shard enforces 1/N of each rate, with no coordination: in
  a unit test, 20 shards admit the global rate to within 40 requests/s.
- **One shard models a fanned-out request.** If all did, a listing's latency would be the maximum of N samples: a median
  of 194 ms instead of 110 ms at 20 shards. The price is one more real round trip for listings and bulk deletes.

## Capacity and accuracy

`examples/load.rs` through `S3Backend` on loopback, with a constant latency of 110 ms, in a 32-core AMD EPYC VM that
other work kept busy. Excess is the client's elapsed time minus the modelled time, so it includes the client's own work.
Cores are those of all dev-store processes, including the example's initial uploads. Each row is one run of 5 s; rows
marked * ran at nice -15.

| Store | Requests | Excess p50, p99 (ms) | Cores | Load average |
|---|---|---|---|---|
| Memory | 200 PUT/s, 4 KiB | 1.0, 2.3 | 0.15 | 35 |
| Memory | 10,000 PUT/s, 4 KiB | 0.6, 1.2 | 1.9 | 25 |
| Memory | 30,000 PUT/s, 4 KiB | 0.6, 4.8 | 3.9 | 24 |
| Memory | 30,000 GET/s, 4 KiB | 0.6, 2.1 | 3.5 | 22 |
| Memory | 3,000 PUT/s, 1 MB (3 GB/s) | 1.5, 16 | 2.7 | 33 |
| Memory* | 3,000 PUT/s, 1 MB (3 GB/s) | 0.8, 2.6 | 3.3 | 59 |
| Memory | 3,000 GET/s, 1 MB (3 GB/s) | 0.8, 15 | 2.4 | 32 |
| Memory | 20 PUT/s, 16 MB | 2.3, 4.4 | 0.9 | 28 |
| Memory | 20 GET/s, 16 MB | 1.0, 4.5 | 1.2 | 27 |
| Directory* | 200 PUT/s, 1 MB | 1.2, 6.1 | 0.8 | 36 |
| Router, 3 shards* | 200 PUT/s, 1 MB | 1.9, 6.6 | 1.1 (router 0.36) | 46 |
| Router, 3 shards* | 200 GET/s, 1 MB | 1.6, 7.9 | 0.8 (router 0.42) | 41 |
| Router, 3 shards* | 5,000 PUT/s, 4 KiB | 0.9, 3.8 | 2.8 (router 1.0) | 39 |
| Memory, saturated machine | 14,000 PUT/s, 4 KiB | 16, 361 | 1.5 | 70 |
| Memory, saturated machine | 30,000 GET/s, 4 KiB | 19, 150 | 2.6 | 71 |

No request finished early. The router costs about 0.5 ms. It has not been measured between machines; by arithmetic,
6 GB/s needs 20 shards at 300 MB/s each, plus headroom.

## What failed

**30,000 PUT/s is not sustained without spare cores.** The row above is the only clean run at that rate. Of 29 others,
at load averages of 27 to 75, four finished with a p99 excess of 60 ms or more, and 25 ended with the client at its limit
of 20,000 descriptors. The client has no bound on concurrency, so every stall opens 30 connections per millisecond,
which prolongs the stall. Two causes were found:

| Change | Evidence | Gain by itself |
|---|---|---|
| Grow the descriptor table at start | In a multithreaded process, each doubling from 256 to 8,192 descriptors blocked for 27 to 44 ms | Removes those stalls; the accept queue still peaked at 3,087 to 4,097 in four runs, as before |
| Accept on a dedicated thread | The accept queue was at its limit of 4,096 | Peak of 84 to 936 in four runs |

Neither prevents the collapse at a load average of 70. The remaining suspect, not confirmed, is preemption of a thread
that holds the index, timer or counter lock. `late_response_count` exists so that such a run cannot pass unnoticed.

**Title-case response headers**, a guess at compatibility with C clients, changed the names of user metadata in boto3.
s3backer works without them.

**An empty upload with `Expect: 100-continue`** stalled the AWS CLI for 60 s: hyper sends no interim response for an
empty body, and botocore then misreads the connection's next response. Such a response now closes the connection.

## Clients

The AWS CLI runs in the tests. boto3 1.43, nbdkit's S3 plugin 1.32 and s3backer 1.5.4 each wrote data and read it back
once. s3backer must be started without `--region`, which selects virtual-hosted addressing.

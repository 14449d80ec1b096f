# How the benchmarks and end-to-end tests measure

## The open-loop generator

It must carry 50,000 flushes/s and add well under 1 ms. tokio's timers have a resolution of 1 ms, so one OS thread
schedules all arrivals and spawns a task for each. Measured against nbdkit's null plugin with 100 connections, on 32
cores at a load average of 26 to 90, so the tails are mostly the kernel's run queue:

| Flushes/s | Worker threads | Load average | Generator delay, p50 / p99 ms | Write and flush, p50 ms | Generator cores |
|---|---|---|---|---|---|
| 5,000 | 32 | 26 | 0.16 / 4.4 | 0.52 | 0.74 |
| 5,000 | 32 | 90 | 0.15 / 3.5 | 0.49 | 0.75 |
| 5,000 | 4 | 90 | 0.14 / 4.0 | 0.48 | 0.81 |
| 50,000 | 32 | 26 | 0.31 / 7.0 | 3.4 | 2.9 |
| 50,000 | 32 | 90 | 1.2 / 16 | 7.6 | 2.3 |
| 50,000 | 4 | 90 | 77 / 142 | 115 | 1.8 |

Fewer workers saved nothing at 5,000/s and fell behind at 50,000/s. It has not been measured on an idle machine. Every
report therefore shows `generator_delay_ms` and `store_late_response_count`, by which a disturbed run can be recognized.

## Verification

The first plan was a table of the newest version of each offset. It would have needed rules of its own for overlapping
writes and for flushes that a kill interrupts. Recording the history instead costs 48 bytes per request, and lets the one
checker decide every benchmark. The read-back follows a kill, because a sleep would publish everything and so hide a
falsely acknowledged flush.

## Is the client the limit of `bench io`?

Warm reads at depth 32 stayed near 70,000 IOPS over NBD at a load average of 98. The suspect was the client's 32 tasks
moving between threads. It was not: 1, 2 and 32 worker threads gave 70-75, 62-73 and 63-72 thousand, and fio's NBD engine
gave 65,500 on the same host.

## Processes and ports

- Binding port 0, closing it and passing the number to a child failed once in the first full parallel test run. The
  parent now keeps the port bound with `SO_REUSEADDR` without listening. The child can listen on it, nobody else is
  assigned it, and a killed host's URL refuses connections instead of reaching another test's server.
- `PR_SET_PDEATHSIG` fires when the spawning thread exits, not its process, so one permanent thread spawns all children.
- After answering a conditional PUT with 412, MinIO reset the next request on a pooled connection. The backend reports
  that as an unavailable store and its callers retry, so its contract test has to retry too.

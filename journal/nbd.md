# The NBD data path

## Problem

A warm 4 KiB request costs the engine a few microseconds, so system calls and thread wake-ups decide its speed. The
target is nbdkit's file plugin at depths 1 and 32. The same server must hold 1,000 mostly idle connections, and drain
one connection completely before it serves the next. The existing Rust servers execute requests serially and have no
structured replies.

## Method

`cargo run --release -p wakedisk-vhost --example protocol_load` serves 256 MiB of memory and generates random 4 KiB
requests from one thread. Variants ran alternately for 1 s each; figures are the median (range) of 3 or 5 runs, in
thousands of requests per second. The machine was a 32-vCPU AMD EPYC VM, **oversubscribed by other work** (load average
21 to 87). Compare within a row only.

## Options

Each variant removes one thing from the chosen design (5 runs, load 52 to 70). After the semicolon is the server's CPU
time per request.

| Variant | Read, depth 1 | Read, depth 32 | Write, depth 32 |
|---|---|---|---|
| **Chosen:** one task, inline completion, batched sends | 43 (42–46); 11.7 µs | 235 (212–259); 2.5 µs | 281 (228–358); 2.0 µs |
| No `try_read` or `try_write`: a future per request, polled by the same task | 40 (38–42); 12.4 µs | 197 (183–237); 3.1 µs | 236 (233–276); 2.3 µs |
| No `try_read` or `try_write`, and a spawned task per request | 23 (22–26); 29.8 µs | 86 (77–112); 9.6 µs | 97 (83–105); 9.2 µs |
| One send per reply | 41 (38–49); 12.1 µs | 115 (95–118); 5.1 µs | 131 (124–133); 4.2 µs |

Staying on one task gains 2.3x at depth 32, batching 2x, and inline completion only 1.2x. Requests above 128 KiB are
still spawned, since their checksums and compression can use other cores.

**A wrong guess.** A Unix socket reports writability whenever its peer reads, which should wake a thread for nothing
after each reply. Watching a duplicate descriptor for writability only while the send buffer is full changed nothing
measurable: 44 (44–45) against 43 (42–46) at depth 1, and 25.3 against 25.3 µs per commit with 1,000 connections. It was
dropped. An idle machine, where a wake-up costs more, might show a difference.

## Against nbdkit

| Client and server | Case | nbdkit file plugin | wakedisk |
|---|---|---|---|
| fio 3.33; memory device (load 21 to 26) | Read, depth 1 | 9.4 (8.8–9.5) | 11.1 (10.8–13.2) |
| | Read, depth 32 | 43 (39–47) | 135 (121–138) |
| | Write, depth 1 | 8.8 (8.0–8.9) | 11.0 (10.9–11.3) |
| | Write, depth 32 | 49 (47–57) | 108 (102–119) |
| `protocol_load`; a real host with a warm cache (load 84 to 87) | Read, depth 1 | 20 (17–21) | 35 (32–37) |
| | Read, depth 32 | 54 (44–55) | 137 (130–153) |
| | Write, depth 1 | 15 (13–24) | 31 (24–31) |
| | Write, depth 32 | 57 (52–59) | 120 (114–130) |

At depth 1 the limit is two wake-ups per request, and not the server's work. That is why the rate is higher on a
saturated machine, where no core must leave its idle state.

## Many connections

1,000 connections, each writing 4 KiB, flushing and pausing for 18 ms, made 36,700 to 38,500 commits/s (limited by the
clients on the loaded machine). The server used 0.94 to 0.98 cores, 24 to 27 µs per commit, and 33 MiB in all. Buffers are
allocated when the socket is readable and freed when it is empty, so an idle connection holds none.

## Memory

A fixed limit per connection cannot serve both cases: 1 GB/s at 200 ms needs over 200 MiB in flight, and 1,000 such
connections would need 200 GiB. A semaphore shared by all would let a client that never reads its replies block the
others. So each connection has a guarantee of 4 MiB, borrows up to 256 MiB from a shared 2 GiB, and is always admitted
when it holds nothing. A refused connection then waits only for itself, and no wake-up crosses connections.

## A second connection

| Option | Verdict |
|---|---|
| The newest connection wins | `qemu-img info` would disconnect a running guest |
| Further connections are read-only | A guest that reconnects early would silently get a read-only disk |
| **Refuse while the first peer is connected; otherwise wait for its drain** | Chosen |

The server polls the old socket for a hang-up, because a throttled connection is not reading and would not see the end
of its stream. A new client waits 2 s before it is refused, since scripts often reconnect just before their previous
connection has closed.

## Fuzzing

300,000 mutated sessions (`PROPTEST_RNG_SEED=2`) caused no panic and no hang, and a valid client was served after each.
The object decoders took 5,000,000 inputs each, with valid checksums, without a panic. Neither fuzzer is coverage-guided.

# Log servers on separate machines

**Question.** On one machine, the three servers share one drive and one page cache, loopback has no delay, and a killed process loses no unsynced write.
With separate machines and drives, and 0.5 to 2 ms between zones: how far is a flush from its roofline, how many hosts do three servers carry, and does every
acknowledged flush survive a power loss of one server, of a host with a zone, and of all three zones?

The smallest fleet that answers it has a server and a host in each of three zones, and one machine for the store and the verifying client.

## Method

Seven virtual machines (AMD EPYC): three servers of 6 cores, three hosts of 8 that also ran their load generators, and one of 8 with the standard `dev-store`. It was an
early build, from before the tuning in the other entries, without TLS. Every figure is from one run on each host. The network was a user-space tunnel that took as much CPU
as the servers did. It allowed no round trip under 1.3 ms, and its delay varied threefold within a minute, so **0.5 ms was not measured**, and each row has the round
trip of a probe of 8 kB beside it. An overwrite and sync took 0.25 to 0.31 ms.

## Latency

| Load on each of three hosts | Probe's round trip, p50 / p99 | Flush p50 / p99, ms | Cores of a host; of a server |
|---|---|---|---|
| Serial, one host at a time; second nearest server | 1.7–2.1 / 5–8 | 2.6–3.5 / 4.6–7.5 | 0.12–0.17 |
| 5,000/s of real blocks | 2.1–5.3 / 6–23 | 3.8–5.5 / 19–24 | 1.4; 0.19–0.37 |
| 10,000/s on 800 uneven disks | 3.1–6.4 / 9–26 | 7.2–9.5 / 27–38 | 2.1–2.2; 0.20–0.31 |
| 20,000/s | Not probed | 13–24 / 116–5,826 | 3.3–3.5 |
| 20,000/s, one host alone | 7–10 / 34–69 | 475 / 13,262 | 3.1; 0.07 |

A serial flush is 1.3 to 1.5 times its roofline of a round trip and a sync. A server's CPU follows the batches, not the flushes: three hosts took a third of a core at either
rate. The hosts' links failed long before the servers did, so the number of hosts that three servers carry is **not answered**: at least three at 10,000/s.

**The peak was metastable, which one machine had not shown.** Checkpoints filled the host's link, so all three servers answered slowly. The host dropped each whose answers took over
50 ms for a second, and fell back to the main bucket, which is slower and behind the same link. Writes then waited for memory, and the backlog grew for the rest of the run.

## Power loss

`bench takeover` on the store's machine drove 100 disks at 2,000 flushes/s through a relay, and checked every block that it had written.

| Event | Acknowledged flushes | Lost | All disks readable after the forced wakes |
|---|---|---|---|
| One server loses power and returns; 10 s later the host does | 56,047 | 0 | 3.2 s |
| The host and its zone's server, which stays down | 48,232 | 0 | 3.6 s |
| All three zones, within a second; the servers return after 10 s | 58,748 | 0 | 13.0 s. Meanwhile the takeover waited, and named the servers |

These power losses drop the page cache, but keep direct writes, which the journal uses. So they test the directory, the replay and the rules, but not `fdatasync` itself; the simulator drops those writes.

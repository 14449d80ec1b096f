# K642: pages of the manual contradicted each other

**Found by** an independent comparison of the manuals.

| Subject | What holds, and what the pages now say |
|---|---|
| A request never changes its meaning, but 0.5.0 refused some that 0.4.0 ran | One that succeeds has the same meaning. A release may refuse a dangerous one, without effect. Accepting those again would bring K4 and K771 back |
| Cost does not grow with load, but a dense host exceeds its budget | It does not grow with the rate of flushes. Checkpoints must keep the log bounded, so their number grows with the busy disks. Only a bucket from before 0.5.0 that was never finalized makes hosts list all heads |
| Wall clocks do not matter, but they expire snapshots and stall hosts | The stronger promise now holds for data: no wall clock deletes anything early (K513, K772). S3 itself rejects a signature that is 15 minutes off. The signing library takes no time from its caller, so the host cannot correct that, and reports it |
| Peers take over a host with a wrong clock, but never one that answers | The stronger one holds: it keeps its disks. A process that has handed over holds none |
| Guests continue through a crash, but "only flushes are promised" | The stronger one is promised: the guest continues with every completed write. The exceptions are named, and each refuses the guest |
| Failing log servers give "at most slower flushes", but can block a takeover | Only together with the loss of the host, when no remaining copy can prove that it has every flush. Continuing would break promise 1 |
| An empty flush needs no request, or up to 19 | It needs one round trip (K5). The first statement was outdated |
| Flushes stall while the bucket is down, but succeed with log servers | The README's promises and the guarantees say what log servers change |

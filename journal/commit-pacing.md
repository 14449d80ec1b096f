# When to send a commit object

## Problem

Sending an object every 9 ms gave 100 serial disks a mean of 80-83 ms, against a target of 80 and a modelled roofline
of 77. Each flush waits half an interval for its first object, and its copies leave 9 ms apart, so the later ones
rarely win.

## Observation

Serial guests are not a Poisson process. Those that one object acknowledges flush again at the same moment. If they all
get into the next object, they stay together, and the requests that are saved can hedge that object at once.

A discrete-event model of 100 serial disks at 107 PUT/s (mean / p99 in ms):

| Policy | Result |
|---|---|
| Fixed cadence, 4 to 12 copies | 80-81 / 159-171 |
| Keep a reserve of requests, send at once | 85-88 / 162-181 |
| Reserve, and wait 0.7 ms for the others | 65 / 148 |
| The same without hedging | 121 / 208 |

The reserve alone is *worse*: the first guest of a group triggers an object and the rest use up the reserve. The wait
alone is worse too. Only both together help.

## Choice

The queue counts the records that just landed, and holds the next object until as many new ones have arrived, or for
5 ms. A lone guest therefore never waits. Objects with nothing new leave a reserve of 4 requests, and an object of 8 or
more flushes gets 6 sends instead of 4.

Measured on idle 8-core VMs, alternately, four runs each:

| | Mean | p99 |
|---|---|---|
| Fixed cadence | 80.3, 80.7, 83.0, 83.3 | 143, 141, 165, 156 |
| Waiting for the group | 64.3, 65.3, 66.9, 70.5 | 133, 130, 138, 143 |

The gain needs guests that come back within 5 ms. Recorded jobs have pauses and average 68-70 ms per flush. The open
loop always has new records and an empty reserve, so it runs at the fixed cadence as before. On a machine at load 50 the
groups fell apart, and the gain shrank to 88 against 93 ms.

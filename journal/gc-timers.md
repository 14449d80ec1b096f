# GC's timers

## Problem

No wall clock decides a purge, so a collector remembers when it first saw each deleted disk's head. Those times were in an evicting cache of
131,072 entries. A pass is a cyclic scan, which evicts the same entries every time, so beyond that size some disks were never purged, and nothing showed it.

## Options

| Option | Result |
|---|---|
| A larger cache | Moves the limit |
| Swap the elapsed time into the head when a timer is evicted | A PUT for each disk and pass beyond the limit |
| Trust `deleted_at` | One wrong clock purges disks early |
| **A map without a capacity, swept after each pass** | Chosen: 48 bytes for each waiting object, before the table's slack |

The timers were keyed by version, so each hourly deduction left a dead one. They are now keyed by object. A pass removes those that it
has not observed, with a margin for awake disks, which check their pins at their own pace.

The engine's other bounded maps were checked for the same kind. Each is a cache whose miss costs a request, and the two bounded sets of
requested collections overflow into the next pass.

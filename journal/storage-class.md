# A storage class for packs

**Problem.** Storage is two thirds of a large fleet's bill, and most disks sleep. A lifecycle rule on `packs/` did not help: GC's audit reads each disk's usage pages
about daily, and those are in its packs. A read returns an object of Intelligent-Tiering to the full price.

| Option | Why not |
|---|---|
| Keep pages in objects of their own | One more PUT for each checkpoint, and a new format |
| Mark a head as collected | A swap for each sleep, and a change of a pin or an ancestor would have to clear it |
| Skip packs older than some days | It needs the store's clock, and the time in every listing |
| **The audit reads packs only if the pins or the listing show work** | Chosen. It no longer finds the garbage of a lost entry, which is rare and small |

The class is off by default, since only AWS has these classes. Those that need a restore before a read, or keep one zone, are refused. The start-up check writes its objects with the class,
because a store that refuses it would otherwise stall every checkpoint later. No saving has been measured: the tests count requests, and none has run against AWS.

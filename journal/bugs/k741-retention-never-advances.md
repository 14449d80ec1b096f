# K741: a log's retention could stop advancing

**Found by** the simulator, in seed 2000000000040. A stream was never freed once its deletion depended on the retention.

**Cause.** Markers count whole seconds. With a retention under a minute and a slow boot clock, each step measured 0, and the measurement started again.

**Fix.** A step of under a second keeps the earlier observation.

**Cost.** None.

**Tests.** That seed, which failed without the fix.

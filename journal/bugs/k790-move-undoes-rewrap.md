# K790: a move undid a `rewrap`

**Found by** an independent test of the fixes of K500 to K509. The copy was made before the rewrap and accepted, so erasing the old master
key lost every tenant.

**Cause.** The main bucket recorded data keys, but nothing about the master key.

**Fix.** A rewrap ends by recording its id in the binding, and fails if a move has begun. A copy needs that id, and no record under a
retired master key. The model has no scenario with both a rewrap and a move.

**Cost.** One GET and one PUT for each rewrap.

**Test.** `copy_that_lacks_a_rewrap_is_refused`. It failed with the fix disabled.

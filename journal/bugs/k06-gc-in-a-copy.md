# K6: `gc` in a copy destroyed the original's flushes

The documents warned of this, and a review of their caveats reproduced it: after `gc --delete-unwitnessed-records` in a
copy of the main bucket, 50 of 50 flushes of the original were unreadable.

**Cause.** The flag let an operator's word replace a witness, and `gc` suggested it in a copy too.

**Fix.** The flag and its API field are gone. Nothing stored tells a copy from its original, so no check could make it
safe. Moving the records aside was rejected: it frees no space.

**Cost.** If a host with log stores crashes together with all its witnesses, its records stay until the log stores'
prefix is retired.

**Test.** `sweep_keeps_records_without_a_witness` covers the only sweep that is left.

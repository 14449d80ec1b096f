# K119: the purge of a damaged head erased the data of a damaged fork

An independent test of the fix for K58 found it. With the heads of a disk and of its fork both damaged, the purge of the disk
succeeded, and GC released its pin on its own parent. Once the fork's head was restored, its reads failed.

**Cause.** The purge took an unreadable head for one without ancestors.

**Fix.** A pin whose body leads to a damaged head gives that disk's id. The purge refuses while a pin under that id leads to a
damaged head of another name. Not every pin under the id counts: that of a purged fork stays, and would block the purge forever.

**Cost.** The purge reads every pin and its owner's head, and fails while a fork's pin is damaged.

**Remainder.** Nothing links a damaged redirect to its destination, if that head is damaged too.
[K131](k131-purge-of-damaged-head-released-its-pin.md) keeps the pin for that case.

**Tests.** `damaged_head_is_not_purged_before_its_damaged_fork`, and `fencing/purge_of_damaged_head_erases_damaged_fork.py`.

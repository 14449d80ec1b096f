"""`fsck` must not report a slot that a log store failed to write, after two other log stores exchanged addresses."""

from seed_support import check_seeds

check_seeds([80077511], "is missing or truncated")

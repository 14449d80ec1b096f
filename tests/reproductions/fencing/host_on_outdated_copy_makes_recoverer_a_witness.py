"""L8 (K177): a paused host continues on a copy that lacks its last heartbeats, and the records that the original needs are deleted.

The copy's host has recovered its log, and still runs. With --control, the paused host continues on the original.
"""

from copy_support import *

run_main(lambda: check_original(is_copy_outdated=True))

"""L8 (K176): a paused host that continues on a copy with its last heartbeat deletes the records that the original needs.

With --control, it continues on the original.
"""

from copy_support import *

run_main(lambda: check_original(is_copy_outdated=False))

"""K327: as in restore_of_recent_snapshot_deletes_packs.py, but the host's GETs of heads fail after the restore.
The restored disk must keep its packs. Needs `minio` on PATH.

With --control, those GETs succeed.
"""

from minio_support import IS_CONTROL, run_main
from restore_of_recent_snapshot_deletes_packs import run_test

run_main(lambda: run_test(is_snapshot_recent=True, are_heads_readable=IS_CONTROL))

"""R4: after a restart, a host ignores its rotated credentials file, since the environment still has the first key. The
guests stall once that is revoked. With --control, there is no restart.
"""

import runpy
import sys

sys.argv += ["--restart"]
runpy.run_module("upgrade_reverts_rotated_keys")

"""R4, U6: the successor of 0.3.0 ignores a rotated credentials file, since the environment still has the first key. The
guests stall once that is revoked. With --control, there is no upgrade.
"""

import runpy
import sys

sys.argv += ["--released"]
runpy.run_module("upgrade_reverts_rotated_keys")

"""T4, U7: `upgrade` succeeds with a `tls-ca` that the running host of 0.3.0 has refused, and the host can reach no peer.
Needs `openssl` on PATH. With --control, there is no upgrade.
"""

import runpy
import sys

sys.argv += ["--authority", "--released"]
runpy.run_module("upgrade_loads_refused_certificate")

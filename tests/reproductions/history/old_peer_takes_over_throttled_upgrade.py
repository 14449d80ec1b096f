"""D7, A2 (K328): as in throttled_upgrade_is_taken_over.py, but the peers run 0.3.0.

--control omits the upgrade.
"""

import os

from cluster_support import Cluster, run_script
from throttled_upgrade_is_taken_over import check_upgrade


class MixedCluster(Cluster):
    def start_server(self, name, arguments, environment):
        if name not in ("store", "host-0"):
            arguments = [os.path.abspath(os.environ["WAKEDISK_LATEST_RELEASE_BINARY"]), *arguments[1:]]
        return super().start_server(name, arguments, environment)


run_script(lambda: check_upgrade(MixedCluster))

#!/usr/bin/env python3
"""K19: while the shard that has the host's log descriptor is silent, its disks stall, although the other shards work.

--control pauses another shard.
"""

from shard_support import *

run_scenario(
    lambda is_control: check_silent_shard(
        lambda descriptor_shard, other_shards: other_shards[0] if is_control else descriptor_shard, 30
    )
)

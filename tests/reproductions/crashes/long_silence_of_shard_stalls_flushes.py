#!/usr/bin/env python3
"""K19: a shard that stays silent uses up the host's lanes, and its disks stall, although the other shards work.

That takes minutes at the default --put-budget, so the host has a larger one. --control keeps the default, at which the
lanes outlast the silence. The shard does not have the log descriptor.
"""

from shard_support import *


def check_promise(is_control):
    host_arguments = [] if is_control else ["--put-budget=2000"]
    return check_silent_shard(lambda _, other_shards: other_shards[0], 45, *host_arguments)


run_scenario(check_promise)

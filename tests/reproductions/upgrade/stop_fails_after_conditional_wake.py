#!/usr/bin/python3
"""K187: a graceful stop of the former holder must succeed after a conditional forced wake has moved its disk.

No fault; the store has a latency of 30 ms. With --control, the forced wake is unconditional. With --upgrade, the former
holder is upgraded instead. DELAY_SECONDS is the time between the wake's response and the signal.
"""

from host_cluster import *

ROUND_COUNT = 5


def check_stop(is_control):
    with Cluster("--latency=30ms") as cluster:
        holder, waker = cluster.add_host("holder"), cluster.add_host("waker").start_process()
        failures = []
        for index in range(ROUND_COUNT):
            name = f"disk-{index}"
            version = holder.start_process().create_disk(name)["content_version"]
            guest = NbdClient(holder.wake_disk(name))
            waker.wake_disk(name, force=True, **({} if is_control else {"if_content_version": version}))
            time.sleep(float(os.environ.get("DELAY_SECONDS", 0)))
            if "--upgrade" in sys.argv:
                exit_status, _, message = holder.run_upgrade()
                holder.stop_process()
            else:
                holder.stop_process()
                exit_status, message = holder.process.wait(), holder.read_log().splitlines()[-1]
            guest.close_socket()
            if exit_status != 0:
                failures.append(message)
        return bool(failures), f"{len(failures)} of {ROUND_COUNT} stops failed: {set(failures)}"


run_scenario(check_stop)

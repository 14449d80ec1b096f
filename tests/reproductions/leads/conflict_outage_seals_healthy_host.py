"""K374: the store refuses all clients' writes of a healthy host's descriptor for 75 s, with 409, or the fault --kind. No peer may seal it.

With --start=N, only the holder's writes fail for the first N s. With --control, the outage lasts 20 s.
"""

from option_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms..20ms")
        holder = cluster.start_host("holder", store, *HOST_ARGUMENTS)
        fault = {"request_kind": "put", "key_contains": find_descriptor_key(store)}
        fault["probability"] = get_option("probability", 1.0)
        peers = [cluster.start_host(f"peer{index}", store, *HOST_ARGUMENTS) for index in range(3)]
        time.sleep(5)
        start_seconds, kind = get_option("start", 0), get_option("kind", "conflict")
        if start_seconds:
            add_fault(store, 2, kind, client="holder", **fault)
            time.sleep(start_seconds)
        add_fault(store, 1, kind, **fault)
        time.sleep(20 if IS_CONTROL else 75 - start_seconds)
        claim_count = sum("heartbeat is unchanged" in read_log(peer) for peer in peers)
        remove_faults(store)
        time.sleep(18)
        seal_count = sum_metric(holder, "sealed_logs_total")
        return seal_count > 0, f"{claim_count=} during the outage, {seal_count=} after it"


run_main(run_test)

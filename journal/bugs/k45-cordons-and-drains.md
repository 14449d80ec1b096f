# Cordons and drains did not follow their latest request

Found by independent tests of upgrades, of the API and of store faults.

| Symptom | Cause | Fix |
|---|---|---|
| After `uncordon`, `cordon` and a restart, the host was healthy | The store applied a retried DELETE of the marker late | The state is an object that is only swapped, with a nonce |
| A cordon that `hosts` showed was gone after an upgrade | The request's timeout cancelled the PUT, but not the flag | A detached task stores the latest flag, and a stop or hand-over waits for it |
| A drain that was undone put a disk to sleep at the next SIGTERM | It tested a flag that a shutdown also sets | A drain runs in a request scope that its undo ends |
| `drain` succeeded and left suspended disks | It matched the API URL, which a reboot had changed | It matches the name, except at a URL where a host of that name answers |

## The marker stays

Release 0.3.0 takes any object at the marker's key for a cordon. Swapping that object in place would therefore cordon,
after a downgrade, every host that had ever been uncordoned. The state has a key of its own, and the marker is a copy.
This release writes other bytes into it than older ones, which tells its own late PUT from a cordon that was set during a
downgrade.

An `uncordon` during a downgrade leaves exactly the objects that a late DELETE leaves. The host is then cordoned again
after the next upgrade, and needs one more `uncordon`.

Numbered create-only markers were rejected: a late PUT of a crashed process can have any number that its successor chooses.

A change costs a GET and a PUT more, and a start one GET more.

## Tests

`cordons::*` in `tools/sim/tests/daemon`.

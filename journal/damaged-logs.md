# Damaged logs

Nothing here was measured. Each fault was reproduced by a test in `commit_log/damage.rs`.

## An unreadable commit header

The header says which disks have records in the object, so recovery could not list the damaged disks. The log stayed
`Sealing`, which also blocked restoring and deleting them.

| Option | Result |
|---|---|
| Seal the lanes, and let a restore swap a head that names a `Sealing` log | The log is never `Recovered`: watchers retry for ever, and its slots leak |
| A flag in the descriptor that means "every disk is damaged" | Nothing tells when the last disk has left, so the slots leak |
| Read every head, and list those that name the log as damaged | Chosen. Costs one GET per disk, once, so only a restore or deletion starts it |

## Freeing a repaired log

A wake replays a damaged log again, and now also starts its clean-up. The first attempt still leaked: the wake drops the
replay as soon as its own disk is released. The replay now runs detached. The slots still leak if the host dies between
releasing the last disk and deleting them.

## An unreadable descriptor

A holder that leaves a sealed log reads the descriptor to learn which attachment was evicted, and took a failed read for
"none". Taking it for "all" would end every guest of a host whose descriptor was merely deleted. The holder therefore looks
for a seal in the first lane: without one, no takeover can have finished, and its guests continue.

# K830: `wakedisk create` succeeded on a disk with data

**Found by** an independent comparison of the manuals. `wakedisk create db --size 30G && mkfs` formatted an existing disk, and a reused name gave a new guest the previous one's data.

**Cause.** A creation is idempotent, so that it can be repeated after a timeout. The exit status did not tell that repetition from the reuse of a name.

**Fix.** The CLI fails with `already_exists` if the existing disk has been woken, other than by the command's own `--wake`, or if `--size` meets a fork or an import.
A repetition after a timeout meets neither. `--if-not-exists` gives the earlier behaviour. With `--wake`, the disk is awake by the time of the error, which says so.

The API is unchanged. A control plane repeats its PUT after its own crash, when the disk may be in use, and the response has `already_existed`.

**Cost.** One request for the usage, only for an existing disk that was never woken.

**Test.** `create_refuses_an_existing_disk_that_may_have_other_content`, seen to fail on the earlier binary.

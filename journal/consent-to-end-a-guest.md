# Who may end the guest of a silent holder

**Problem.** After a takeover, nothing in the store shows whether the holder's machine is lost, or its daemon is paused or restarting with intact journals.
Release 0.5.0 let a plain wake, restore or delete decide that by 1 s of silence (K771). The options were compared by reading, not measured.

| Option | Result |
|---|---|
| Wait longer | Every recovery from a lost machine pays, and a restart can take any time |
| Accept the answer of a process at the holder's URL that it has no such journal | Helps only after a reboot, and another machine can have taken that URL |
| Only `wake --force`, and `sleep --discard-unflushed` before the others | Both also end a guest whose host has come back. A disk with a damaged record or no key cannot sleep, so it could not be purged |
| **`--discard-unflushed` on `wake`, `delete` and `snapshot restore`** | The flag means exactly what the plain request did before. `wake --force` is unchanged |

The engine's methods without that parameter still discard. Only backups, whose replicas have no guests, and tests call them.

The benchmarks also run older builds, which refuse the flag, so they send it only after `unflushed_writes`. Their unforced wake after a kill includes that refused request.

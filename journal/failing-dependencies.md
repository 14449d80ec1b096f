# Failing dependencies of a start

**Problem.** A running host tolerates many failures that a start treated as wrong settings, so a crash turned a harmless one into ended guests. K580 fixed three of them one at a time.

**Decision.** One table, `files::privileged::dependencies`, fails each dependency during a stop, a start after a stop, a start after a crash and an upgrade, briefly and for 40 s, with a guest on every protocol: 96 cases.
Listing its rows found K880 and K881, and its first run K883 and K884. An upgrade may fail, since that affects no guest.

| Option for a start that lacks a dependency | Result |
|---|---|
| Exit, and let the supervisor repeat it | Nothing reports the guests, and files fail after 10 minutes |
| Wait inside the start | Needed for the store. For anything else it stalls guests that do not need it |
| Start with a substitute that refuses everything, and let the running host's reload replace it | Chosen for the credentials and the cache. It adds no second retry loop |

**Not covered.** An invalid configuration file, or an API port that is in use, still fails a start. The table has no shortage of descriptors, which `local_faults` and `handover::adoption` test.

**Wrong guesses.** The first fix of K586 guessed a file's service from its directory, which caused K931. Counting a guest's totals as outdated from the start of an attempt, not from its success, was K884.

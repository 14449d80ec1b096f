# K284: an upgrade dropped the keys that the log stores accept

Found by reading the code for other instances of K278. With new keys that only the main bucket accepts, a host kept its previous keys for
the log stores. Its successor passed the start-up check, and then could not take over a host with log stores.

**Cause.** The previous keys were only in the predecessor's memory.

**Fix.** The predecessor sends them over the control socket, whose mode is 0600. A successor with a credentials file uses them as its fallback.

**Limits.** A predecessor of 0.3.0 sends none, and a restart loses them. Correcting the file or the keys' policy takes effect without a restart.

**Test.** `leads/upgrade_drops_keys_of_log_stores.py`.

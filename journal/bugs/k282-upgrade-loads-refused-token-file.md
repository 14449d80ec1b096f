# K282: an upgrade loaded a token file that the running host had refused

Found by reading the code for other instances of K278. After an upgrade with a possibly truncated file, the host refused its last token,
even the hosts' own. A file without a final line ending, which 0.3.0 accepts, had the same effect.

**Cause.** A successor treated the file as a start does (K220).

**Fix.** It exits before any disk moves.

**Test.** `leads/upgrade_loads_refused_token_file.py`, also with `--released`.

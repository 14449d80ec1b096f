# Binding requests between hosts to a store

## Problem

Hosts trusted any peer that had the token. A copied bucket holds the original's heads and descriptors, and so its hosts'
URLs. A host on the copy forwarded `snapshot delete` to the original's holder, and its forced wake ended that holder's
guest. In the other direction, a host that restarted at its old URL on the copy repacked a share of a takeover into the
copy, and the recoverer published packs that its own bucket lacked.

## Options

These were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| A cluster id in the bucket | It is copied with the bucket. |
| Compare `--store` and the endpoint | One store has several endpoints, and `localhost` names several stores. |
| Name only the receiver's log | The copy has the original's logs, so its requests to the original pass. |
| Name only the sender's log | The copy has the original's descriptors, so the original's requests to the copy pass. |
| Name both | The host on the copy opened its log after the copy was made, so one check fails in each direction. |

## Details

- The receiver accepts every log that its process has opened. A head names the sealed log until the disk is re-attached.
  Descriptors are never deleted, so a pair that passed stays valid, and costs one descriptor read in all.
- The clock probe carries no log ids. A takeover gives it 300 ms, and a read of the store could use most of that.
- f96b031 ignores the log ids. A sender therefore requires `wakedisk-checks-peers` in the probe's response, and sends
  nothing more without it. Accepting either direction during an upgrade would have kept the fault for its duration.
- Placement used to drop all but an arbitrary one of a restarted host's logs. Only the newest now gets an answer, so it
  probes each.
- Objects that are copied back into the original defeat the check. Published data does not depend on it: the recoverer
  reads the last referenced byte of each of a peer's packs, which adds one round of GETs to a share.

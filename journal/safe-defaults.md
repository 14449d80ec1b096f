# Options that are off by default

## Problem

Each of these options helps some deployments and harms or cannot work in others. A host with no option set has to be
safe. The choices were reasoned; none rests on a comparison of the two settings under load.

| Option | Gain | Why it is off | Turn it on when |
|---|---|---|---|
| `--request-deadline` | A guest gets an error in bounded time during a store outage | One failed flush makes ext4 read-only, so a short outage would need a restart of every guest. A stall ends by itself | The client handles I/O errors and prefers them to a stall |
| `--no-lease` | No promise depends on clock rates | A flush with nothing to publish would wait for a PUT instead of sending no request. No data depends on the lease, and [the model](model.md) checks both settings | A host's `CLOCK_BOOTTIME` can stop, as in a suspended VM |
| `--instance-credentials` | No static keys | With missing keys, the S3 library would probe the metadata service and then time out or use an unintended role, instead of naming the missing variables | The machine or container has a role for the bucket |
| `--allow-cleartext-tokens` | No certificates | Whoever reads a token on the network can delete every disk. See [access-control.md](access-control.md) | The network is encrypted or trusted |
| `--disk-iops`, `--disk-bandwidth` | One guest cannot take a host's capacity | No one value suits every machine, and store requests are already admitted round-robin between disks | A host runs several tenants' guests |

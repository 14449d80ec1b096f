# Quotas and tenants' tokens

**Problem.** One tenant's token created 400 TiB of disks in two seconds. There is no master to keep a sum, a cell has 2 million disks, and a fork's four round trips must not grow.

## Keeping the sum

The options were compared on paper; only the last was built.

| Option | Overshoot | Cost | Why not |
|---|---|---|---|
| Each host lists the account, and caches the result | Every host can spend the whole free quota until its cache expires | A read of each head for each refresh | The burst above lasted 2 s |
| The same, and each host spends only its share of what is free | An idle host keeps its share while another lists again: 50% with two hosts | The same | No small bound |
| Write an entry with the size, then list | None | A LIST for each 1,000 disks, in every request | Racers refuse each other, and earlier disks have no entry |
| One exact counter | None | Two swaps of one key for each disk: some 10 a second | Each crash between a head and the counter leaves an error for ever |
| **An upper bound with grants, which a count of the heads corrects** | None | Below | Chosen |

An upper bound makes every doubt harmless: an unknown outcome is charged, a doubtful credit is dropped, and the next count repairs both. So nothing has to happen exactly once.

Wrong guesses on the way:

- Without credits, the design is shorter, but an account that churns near its limit is counted for almost every creation.
- Grants first expired by the wall clock. The simulator's clocks differ by days, so a live host's grant would have expired at once. Each host now times what it has seen unchanged.
- Dropping a credit after every conflict would lose nearly all of them, since a cached ledger is usually stale. Only a resent or slow swap can have landed.

Measured in virtual time, by the tests in `rules/quotas.rs`:

| Load | Result |
|---|---|
| 8 hosts race with 800 creations for limits of 1, 7 and 300 disks | Exactly the limit: no overshoot |
| 16 hosts create and delete 2,000 disks, 100 a second, with a store of 20 to 60 ms | 64 swaps of the ledger; a creation takes 119 ms (p50) and 617 ms (p99) |
| A disk without a quota | The same requests and latency as before |

## Whom a quota binds

A quota on a token's requests must travel with each forwarded request and each resume record, and a second token lifts it. A quota on the *disks* of a prefix or tenant
is found from the name and the head on whichever host acts. The price is that `admin` is bound too, and edits the file to exceed it.

Rates are shared on each host. A ceiling for each disk is lifted by creating disks. A rate for the cluster needs each host to poll a ledger for each awake
tenant, up to 800 on a host, and the rates exist to protect a host's other guests.

## Names

With one namespace, `create` tells a tenant which names others have, and lets it occupy them. So `tenant=` implies a prefix, and the heads' tenant is a second check.
A layer that read the head first would add a round trip to each wake. The engine instead checks where it resolves a name, with the tenant in the request's scope.

# K603: one scoped token took all 64 imports of a host

**Found by** an independent test of documented caveats, with a client that begins the same import in a loop.

**Cause.** An import that a later one had cancelled kept its permit for two minutes, and nothing limited a token's share.

**Fix.** A new import removes the earlier ones of its name. A scoped token begins an import only while it runs fewer than are free, so one has at most 32, and it takes seven to fill the host.

**Cost.** A scoped token runs 32 imports at once on a host instead of 64.

**Test.** `scoped_token_leaves_imports_to_others_and_its_cancelled_ones_do_not_count`, seen to fail with the binary of 0.5.0.

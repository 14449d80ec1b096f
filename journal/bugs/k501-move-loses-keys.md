# K501: a move of the key store lost new keys

**Found by** an independent test of documented caveats. A `rotate` or `create` reached a host that still had the old key store. A `destroy`
there was undone by the move.

**Cause.** The binding compared only an id, which a copy shares.

**Fix.** Commands write only the copy in the binding. The first host with another copy stops all commands, and refuses to start unless that
copy has every recorded key. `tenant adopt` ends the move, and erases keys of tenants that were destroyed after the copy.

**Cost.** Tenants cannot be created or changed during a move. The first start on a copy reads each record and rewrites each marker.

**Test.** `move_of_the_key_store_loses_no_key_and_undoes_no_destruction` and `command_that_a_move_overtakes_records_no_key`. Both failed
with the check of the copy disabled, and the second without the markers' rewrite.

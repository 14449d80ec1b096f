# K25: two attachments of a disk shared one inventory

**Found by** an independent test of interleavings. It delayed the response to the swap of a `sleep`, and meanwhile deleted
the disk, undeleted it under another name and woke it on the same host. GC then deleted the packs of the purged parent.

**Cause.** The host kept one inventory of packs for each disk id. The closing attachment's collection found the packs that the
new one had inherited, and took them for garbage, as its roots did not cover that ancestor. Its end also emptied the
inventory, so the new collection wrote a shortcut over an ancestor that had packs, and [K24](k24-stale-head-and-shortcut.md) followed.

**Fix.** Rule `UseOwnInventory`: each collection owns its inventory, and the host only adds uploads to the newest.
`extract_garbage` also keeps any pack of a disk for which it has loaded no usage. No cost.

**Tests.** `closing_attachment_keeps_the_packs_that_the_next_one_has_inherited` and `requires_use_own_inventory`.

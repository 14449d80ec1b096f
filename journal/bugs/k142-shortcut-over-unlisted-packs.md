# K142: one corrupted listing of packs kept a purged ancestor's data

An independent test found it by corrupting one key in one LIST response. No later pass deleted the packs.

**Cause.** `write_shortcuts` concluded from that listing that the ancestor had no packs, and a skipped ancestor is not listed again.

**Fix.** A confirmed listing must show that each skipped ancestor has no packs.

**Cost.** Two LISTs for each ancestor that a shortcut skips.

**Tests.** `corrupted_listing_of_packs_causes_no_shortcut_over_their_disk`, and `fencing/corrupted_pack_listing_keeps_purged_data.py`.

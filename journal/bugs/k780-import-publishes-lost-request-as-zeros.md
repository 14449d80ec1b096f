# K780: an import published zeros in place of a data request that never arrived

**Found by** an independent test of the operator's tools, by reading.

**Symptom.** If a proxy answers a data request with any 2xx status without passing it on, `import` succeeds, and that range reads as zeros.

**Cause.** `finish` published whatever the host had, and an image's holes are simply not sent.

**Fix.** `finish` takes `data_bytes`, and fails unless the distinct requests that the host has stored add up to it. `wakedisk import` sends it to every host that accepts it.
It stays optional, since programs that were written for 0.5.0 do not send it. It shows missing data, not altered data.

**Cost.** No request. One map entry for each data request, up to 524,288.

**Test.** `transfer_limits::import_does_not_finish_without_every_data_request`.
It was seen to fail with the fix disabled.

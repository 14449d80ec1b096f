# K880: an invalid token or TLS file kept a crashed daemon from starting

**Found by** listing the dependencies of a start. A running host keeps its previous credentials for as long as a file is invalid, but after a crash no guest was resumed, and files failed after 10 minutes.

**Fix.** While guests wait, such a start uses a random token, or TLS without a certificate. Its API accepts nobody until the usual reload finds valid files. Log servers refuse it until then too, so a
resumption that needs them waits. An upgrade, and a start without guests, still fail.

**Cost.** None.

**Tests.** `guests_outlast_an_invalid_token_file`, which fails without the fix, and `missing_files_yield_credentials_only_for_waiting_guests_and_keep_tls_on`.

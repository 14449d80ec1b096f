# K276: read-only new keys stopped all deletes on MinIO

Found by an independent test of the operator's tools: after a rotation to read-only keys, PUTs used the previous keys, but logs were
not truncated and `gc` failed.

**Cause.** A bulk delete reports `AccessDenied` for each key in a response with HTTP 200. The fallback looked only at the status, and
also recorded that response as an acceptance of the new keys.

**Fix.** Such a response counts as a rejection. Only responses to a bulk delete are parsed for it, since an object can have any content.

**Tests.** `previous_keys_repeat_a_deletion_that_is_denied_with_status_200` and `leads/read_only_keys_stop_deletes.py`.

# K838: a log server keeps a purged disk's data until it is overwritten

**Open. Found by** an independent comparison of the manuals. A tenant's data is encrypted there, and the file is private.

**Cause.** A truncation frees segments without writing to them. A busy server reuses them soon, and an idle one never.

| Option | Why it was not built |
|---|---|
| Zero each freed segment | Doubles the wear, and appends queue behind those writes |
| Punch a hole | The next append would allocate blocks, and its sync would then also write the filesystem's journal |
| Zero a segment that has stayed free for minutes | This would fix it, at little cost on a busy server. It needs a rule for a crash during the zeroing, and was not attempted |

**Test.** `tests/reproductions/k838_log_server_keeps_purged_data.py`.

# K730: a graceful stop deleted an intact journal if it could not save its header

**Found by** a review of the code. It needs a `socket-dir` outside a tmpfs, and any error but a full filesystem.

**Cause.** Every failure after the export was suspended removed the attachment, although the disk was suspended and its journal was in `/dev/shm`.

**Fix.** Only a failed suspension removes it. A journal that exists is used whatever the state of its saved header.

**Cost.** None.

**Test.** `stop_keeps_a_journal_whose_header_cannot_be_saved`. It fails on 0.5.0.

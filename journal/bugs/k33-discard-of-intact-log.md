# K33: `--discard-flushes` discarded an intact log

An independent test of the log stores ran the command 3 s after two zones had returned. It discarded 100 of 100 flushes.

**Cause.** The command joined the running takeover, and took its old stall for the result of a new attempt.

**Fix.** After abandoning the log, the command replays it once more, with requests that are all sent afterwards. If that
releases the disk, the discarding swap conflicts. The command also no longer abandons an `Active` log whose descriptor
was unreadable for a moment; that was found by reading, and has no test.

**Cost.** A discard takes one more attempt: 5 to 10 s while zones are silent.

**Test.** `discard_tries_the_log_stores_again_after_an_earlier_stall`.

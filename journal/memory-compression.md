# Waiting longer for checkpoints

A host at full size kept three quarters of its memory full of uncompressed flushed blocks. Its guests stalled within 5 s of throttling.

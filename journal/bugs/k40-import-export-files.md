# An import of a shrinking file succeeded, and an export was not durable

Found by an independent test of the lifecycle commands. A source that was truncated during `import` gave a disk that
ended in zeros, with exit status 0. After `export --force` and a power cut, the target was the previous image.

## Cause

`SEEK_DATA` gives `ENXIO` both in a final hole and beyond the end. The export synced the file, but not the directory
after the rename.

## Fix

After each batch, the import compares the source's length and modification time with those at its start. The time is
needed because `cp` truncates a file and then grows it again. The export syncs the directory, which costs one `fsync`.

## Tests

`raw_image::fails_if_the_file_was_truncated_or_rewritten_since_it_was_opened` and `export_durability`.

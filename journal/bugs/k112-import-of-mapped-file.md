# An import of a mapped file was torn

Found by an independent test of the check that an import's file does not change.

A file that was changed through a shared mapping during its import gave a disk with both old and new data, and no error.
The check compared the length and the modification time. A store to a page that is already dirty changes neither, nor
does a write to a block device.

The command now reads the data a second time before it finishes the import, and compares a CRC-64 of both passes. Equal
passes show the content at the instant between them, unless a change was undone meanwhile.

An `fsync` at the start would make the next store update the time, but not on tmpfs or for a block device.

Cost: the data is read twice on the client, and uploaded once. Holes are skipped in both passes.

Test: `raw_image::fails_if_the_content_changed_without_the_modification_time`.

# MinIO hid disks whose names end in `__XLDIR__`

Found by an independent test of suspected bugs. Such a disk could be created, but `list`, `gc` and `fsck` missed it.

## Cause

MinIO encodes directory objects with that suffix, and leaves the keys below such a path segment out of its listings. The
suffix in the middle of a name does no harm, nor do its file names `xl.meta`, `xl.meta.bkp`, `xl.json` and `part.1`.

## Fix

`create`, `fork`, `import` and an `undelete` under another name refuse the suffix on every store, since a bucket can be
copied to MinIO. The syntax of names is unchanged, so that existing disks can still be forked to another name.

## Tests

`names::new_disk_cannot_have_the_suffix_that_minio_reserves`.

# Heads and manifests

These choices were made by reasoning about round trips and bytes. The alternatives were not built. [index.md](index.md) describes the runs that replaced the tree.

| Choice | Alternative | Why |
|---|---|---|
| Heads are keyed by name and incarnation | A name object that points to a head keyed by id | One object per disk: creation is one atomic PUT, and a wake saves a round trip. A reused name costs one LIST |
| A chunk is a list of fragments | One frame per chunk, rewritten whole | Writing 4 KiB of a cold chunk needs no GET and uploads 4 KiB, not 64. The price is scattered reads, which the access history's rewrite and compaction undo |
| Two levels: a root and leaves of 64 MiB | A deeper radix tree | Each level is a dependent round trip on a cold read. The root of a full 200 GiB disk has 3,200 entries; the 4 TiB limit keeps it near 1 MiB |
| A usage page of live bytes per pack | GC walks the leaves | GC reads one page per root. The page is maintained incrementally, so `fsck` checks it against the leaves |
| Recovery appends a delta | Recovery updates the tree | It reads no manifest page, so it is two round trips shorter and works on a damaged tree. A holder whose tree is damaged uses the same path, so it cannot pin the log |
| Checksums are seeded with the key or pack offset | Checksums in the manifest | Intact bytes from the wrong location fail too, and leaves are 8 bytes per entry smaller |
| postcard | Protocol Buffers | The in-memory types are the format, with no conversion layer. Any change needs a new format version, which also keeps old writers from dropping fields that they do not know |

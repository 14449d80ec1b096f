# K380: a descriptor shortage hides a shared volume from a stop

Open; no fix was attempted. An independent test of the fix of [K377](k377-resumption-without-free-descriptors.md) found it, in 3 of 3 runs, and also before that fix. Two block devices shared a volume,
one file descriptor was free while the stop listed the volumes, and a flush took over 5 s. One device was suspended early, and the other's flush was still blocked 30 s later.

**Cause,** by reading. `list_connected` in `crates/nbd/src/kernel.rs` ignores `EMFILE`, so the table of volumes is empty and the listing is not repeated. `loop_device.rs` has the
same pattern. Both should return that error.

**Test.** `guests/stop_with_one_free_descriptor_blocks_volume.py`.

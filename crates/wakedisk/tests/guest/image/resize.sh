# shellcheck shell=dash
# Waits until the disk has grown, then writes its first and last MiB and discards the first.

initial_size=$(blockdev --getsize64 "$DEVICE_PATH")
echo 'waiting for a resize'
until [ "$(blockdev --getsize64 "$DEVICE_PATH")" -gt "$initial_size" ]; do sleep 0.1; done
for offset in 0 $(($(blockdev --getsize64 "$DEVICE_PATH") / 1048576 - 1)); do
  dd if=/dev/urandom of="$DEVICE_PATH" bs=1M count=1 seek="$offset" conv=fsync status=none
done
blkdiscard -l 1048576 "$DEVICE_PATH"

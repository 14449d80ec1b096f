# shellcheck shell=dash
# Mounts a new $FILESYSTEM of $DEVICE_PATH on /mnt, with an empty git repository.

# Linux sends no flushes to a write-through device.
test "$(cat "/sys/block/$DEVICE/queue/write_cache")" = "write ${DEVICE_CACHE:-back}"
case $FILESYSTEM in
ext4) /bin/mke2fs -q -F -t ext4 -E "lazy_journal_init=${LAZY_JOURNAL_INIT:-0}" "$DEVICE_PATH" ;;
xfs) /bin/mkfs.xfs -q -f "$DEVICE_PATH" ;;
esac
mount -t "$FILESYSTEM" -o "${MOUNT_OPTIONS:-rw}" "$DEVICE_PATH" /mnt

for setting in user.name=guest user.email=guest@example.com init.defaultBranch=main core.fsync=all \
  core.logAllRefUpdates=false maintenance.auto=false; do
  git config --global "${setting%=*}" "${setting#*=}"
done
git init -q --template= /mnt/repository

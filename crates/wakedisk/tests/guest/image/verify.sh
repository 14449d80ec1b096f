# shellcheck shell=dash
# Checks that the filesystem of the scenario `commit` is clean, and has its first $COMMIT_COUNT commits.
set -x

# Mounting replays the journal. After that, the checker must find nothing to repair.
mount -t "$FILESYSTEM" "$DEVICE_PATH" /mnt
umount /mnt
case $FILESYSTEM in
ext4) /bin/e2fsck -f -n "$DEVICE_PATH" ;;
xfs) /bin/xfs_repair -n "$DEVICE_PATH" ;;
esac
mount -t "$FILESYSTEM" "$DEVICE_PATH" /mnt
cd /mnt || exit

md5sum -c bulk.md5
for database in wal.db rollback.db; do
  test "$(sqlite3 "$database" 'PRAGMA integrity_check')" = ok
  test "$(sqlite3 "$database" "SELECT count(*) FROM commits WHERE id <= $COMMIT_COUNT AND hash = sha3(data)")" = "$COMMIT_COUNT"
done
git -C repository fsck --full --no-dangling
test "$(git -C repository rev-list --count main)" -ge "$COMMIT_COUNT"
test "$(git -C repository show "main:$COMMIT_COUNT")" = "$COMMIT_COUNT"

# shellcheck shell=dash
# Formats the disk, then commits to SQLite and git without end. Prints `committed N.` once commit N is durable.

sh -eu /format.sh
cd /mnt || exit

dd if=/dev/urandom of=bulk bs=1M count=4 status=none
cp bulk trimmed
md5sum bulk >bulk.md5
sqlite3 wal.db 'PRAGMA journal_mode=WAL' >/dev/null
for database in wal.db rollback.db; do
  sqlite3 "$database" 'CREATE TABLE commits (id INTEGER PRIMARY KEY, data BLOB, hash BLOB)'
done
sync
rm trimmed
sync
fstrim /mnt

commit_number=0
while true; do
  commit_number=$((commit_number + 1))
  # A completed write must stay readable without a flush, across a restart of the host too.
  dd if=/dev/urandom of=/tmp/expected bs=64k count=1 status=none
  dd if=/tmp/expected of=direct bs=64k oflag=direct conv=notrunc status=none
  for database in wal.db rollback.db; do
    # EXTRA also makes the deletion of a rollback journal durable.
    sqlite3 "$database" "PRAGMA synchronous=EXTRA; WITH new(data) AS MATERIALIZED (SELECT randomblob(6000))
      INSERT INTO commits SELECT $commit_number, data, sha3(data) FROM new"
  done
  echo "$commit_number" >"repository/$commit_number"
  git -C repository add "$commit_number"
  git -C repository commit -q -m "$commit_number"
  # git does not sync the directory in which it renames a reference.
  sync repository/.git/refs/heads
  echo "committed $commit_number."
  dd if=direct bs=64k iflag=direct status=none | cmp - /tmp/expected
done

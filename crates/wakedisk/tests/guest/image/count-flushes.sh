# shellcheck shell=dash
# Formats the disk with several settings, and prints the flushes and KiB written per operation for docs/guests.md.
operation_count=100

measure_command() {
  sync
  before=$(cat "/sys/block/$DEVICE/stat")
  "$@" >/dev/null
  echo "$before $(cat "/sys/block/$DEVICE/stat")" |
    awk -v count="$operation_count" '{ printf " | %.2f, %.0f KiB", ($33 - $16) / count, ($24 - $7) / 2 / count }'
}

write_blocks() {
  for index in $(seq "$operation_count"); do
    dd if=/dev/urandom of=/mnt/file bs=4k count=1 seek="$index" conv=notrunc status=none
    sync "$@" /mnt/file
    # Lets the modification time change, as it does between real commits.
    usleep 5000
  done
}

insert_rows() {
  { echo "$2"; yes 'INSERT INTO items VALUES (randomblob(100));' | head -n "$operation_count"; } | sqlite3 "$1"
}

measure_settings() {
  /bin/mke2fs -q -F -t ext4 -O "$1" -E lazy_itable_init=0,lazy_journal_init=0 "/dev/$DEVICE" >/dev/null
  mount -t ext4 -o "$2" "/dev/$DEVICE" /mnt
  sqlite3 /mnt/rollback.db 'CREATE TABLE items (data)'
  sqlite3 /mnt/wal.db 'PRAGMA journal_mode=WAL' 'CREATE TABLE items (data)' >/dev/null
  printf '%s, %s' "$1" "$2"
  measure_command write_blocks
  measure_command write_blocks
  measure_command write_blocks -d
  measure_command insert_rows /mnt/rollback.db 'PRAGMA synchronous=FULL;'
  # The second run overwrites the WAL file that the first one grew.
  measure_command insert_rows /mnt/wal.db '.filectrl persist_wal 1'
  measure_command insert_rows /mnt/wal.db "$(printf '.filectrl persist_wal 1\nPRAGMA wal_checkpoint(RESTART);')"
  echo
  umount /mnt
}

echo 'features, mount options | append, fsync | overwrite, fsync | overwrite, fdatasync | rollback | growing WAL | reused WAL'
measure_settings has_journal defaults
measure_settings has_journal lazytime
measure_settings fast_commit defaults
measure_settings has_journal data=journal
measure_settings has_journal data=journal,journal_async_commit

# shellcheck shell=dash
# Prints `flushes JOB unloaded|loaded COUNT` for each of $JOBS, first without the guest driver and then with it.
# The filesystem is on a partition, and the driver is loaded while it is mounted.

run_sqlite() {
  { echo 'PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL; CREATE TABLE items (data);'
    yes 'INSERT INTO items VALUES (randomblob(100));' | head -n 100; } | sqlite3 /mnt/wal.db
}

run_git() {
  for number in $(seq 10); do
    echo "$number" >"/mnt/repository/$number"
    git -C /mnt/repository add "$number"
    git -C /mnt/repository commit -q -m "$number"
  done
}

run_dpkg() {
  mkdir -p /mnt/root/var/lib/dpkg
  PATH=/bin /bin/dpkg --root /mnt/root --log /dev/null --force-bad-path --install /tmp/*.deb
}

count_flushes() {
  # The lazy initialization and the commit timer would add flushes at random times.
  [ "$FILESYSTEM" != ext4 ] || export MOUNT_OPTIONS=noinit_itable,commit=3600
  sh -eu /format.sh
  [ "$1" = unloaded ] || insmod /wakedisk_ordered.ko
  for job in ${JOBS:-sqlite git dpkg}; do
    sync
    initial_count=$(awk '{ print $16 }' "/sys/block/$DEVICE/stat")
    "run_$job" >/dev/null
    echo "flushes $job $1 $(($(awk '{ print $16 }' "/sys/block/$DEVICE/stat") - initial_count))"
  done
  umount /mnt
}

for number in $(seq 5); do
  mkdir -p "/tmp/package/DEBIAN" "/tmp/package/$number"
  printf '%s\n' "Package: package$number" 'Version: 1' 'Architecture: all' 'Maintainer: guest' 'Description: test' \
    >/tmp/package/DEBIAN/control
  for index in $(seq 20); do echo "$number $index" >"/tmp/package/$number/$index"; done
  PATH=/bin /bin/dpkg-deb -Znone --build /tmp/package "/tmp/$number.deb" >/dev/null
  rm -r /tmp/package
done

printf '%s\n' o n p 1 2048 '' w | fdisk -u "$DEVICE_PATH" >/dev/null
DEVICE_PATH=${DEVICE_PATH}1
count_flushes unloaded
count_flushes loaded
echo "dropped flushes $(cat /sys/module/wakedisk_ordered/parameters/dropped_flush_count)"
rmmod wakedisk_ordered

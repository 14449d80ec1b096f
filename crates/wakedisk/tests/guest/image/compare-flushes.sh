# shellcheck shell=dash
# Prints `flushes JOB DEVICE_PATH COUNT` for each of $JOBS, first without the guest driver and then with it.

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
  sh -eu /format.sh
  for job in ${JOBS:-sqlite git dpkg}; do
    sync
    initial_count=$(awk '{ print $16 }' "/sys/block/$DEVICE/stat")
    "run_$job" >/dev/null
    echo "flushes $job $DEVICE_PATH $(($(awk '{ print $16 }' "/sys/block/$DEVICE/stat") - initial_count))"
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

count_flushes
insmod /wakedisk_ordered.ko devices="$DEVICE_PATH"
DEVICE_PATH=/dev/ordered-$DEVICE
count_flushes
rmmod wakedisk_ordered

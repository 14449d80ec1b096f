#!/bin/bash
# Records the built-in traces on the image that build-image.sh made. The image is not changed.
# The real-* traces keep their block contents, so they use a new file system with only this project's files instead.
# Usage, as root: traces/record.sh IMAGE [NAME...]. Needs wakedisk on PATH, nbdkit, nbdfuse, nbdcopy and fuse3,
# and for the real-* traces sqlite3, git and dpkg.
# shellcheck disable=SC2016  # The quoted commands are expanded in the guest.
set -euo pipefail

system_image=$(realpath "${1:?usage: record.sh IMAGE [NAME...]}")
shift
output_directory=$(dirname "$(realpath "$0")")
scratch=$(mktemp -d)

# A job runs its setup unrecorded, which also warms the page cache, and is then recorded up to a final sync.
declare -A job_setups jobs cold_starts
git_setup='cd /srv/analysis; git status -s; git commit -q --allow-empty -m start
    find .git networkx -type f -exec cat {} +'
git_job='cd /srv/analysis; ls networkx/algorithms/[a-e]*.py | head -15 | while read -r file; do
    echo "# edit" >>"$file"; git add "$file"; git commit -qm "Edit $file"; done'
job_setups[git]=$git_setup
jobs[git]=$git_job
job_setups[git-fsync]="git config --global core.fsync all; $git_setup"
jobs[git-fsync]=$git_job
insert='INSERT INTO log(body) VALUES (hex(randomblob(100)));'
for mode in wal:100 delete:50; do
    name=sqlite-${mode%:*}
    name=${name/delete/rollback}
    job_setups[$name]="sqlite3 /srv/app.db 'PRAGMA journal_mode=${mode%:*};
        CREATE TABLE log(id INTEGER PRIMARY KEY, body TEXT); CREATE INDEX by_body ON log(body);
        INSERT INTO log(body) SELECT hex(randomblob(100)) FROM generate_series(1, 10000)'"
    jobs[$name]="(echo 'PRAGMA synchronous=FULL;'; for _ in \$(seq ${mode#*:}); do echo '$insert'; done) |
        sqlite3 /srv/app.db"
done
job_setups[dpkg]='cd /srv/debs; cat ./*; dpkg -i time_*.deb'
jobs[dpkg]='cd /srv/debs; dpkg -i cowsay_*.deb figlet_*.deb'
job_setups[pip]='cat /srv/wheels/*; python3 -m venv /srv/app'
jobs[pip]='/srv/app/bin/pip install --no-index --find-links /srv/wheels flask requests rich'

for name in sqlite-wal sqlite-rollback; do
    job_setups[real-$name]=${job_setups[$name]//\/srv\//}
    jobs[real-$name]=${jobs[$name]//\/srv\//}
done
job_setups[real-git-fsync]='git init -q -b main --template= project; cd project; tar -xf "$SOURCES"
    git config user.name guest; git config user.email guest@example.invalid; git add .; git commit -qm start
    git config core.fsync all'
jobs[real-git-fsync]='cd project; ls tools/bench/src/*.rs | head -15 | while read -r file; do
    echo "// edit" >>"$file"; git add "$file"; git commit -qm "Edit $file"; done'
job_setups[real-dpkg]='mkdir -p sources root/var/lib/dpkg; tar -xf "$SOURCES" -C sources
    for path in sources/crates/* sources/tools/* sources/docs; do
        name=wakedisk-${path##*/}; mkdir -p "$name"/{DEBIAN,usr/share}; mv "$path" "$name/usr/share/$name"
        printf "%s\n" "Package: $name" "Version: 1" "Architecture: all" "Description: The files of $path" \
            "Maintainer: guest <guest@example.invalid>" >"$name/DEBIAN/control"
        (cd "$name"; find usr -type f -exec md5sum {} + >DEBIAN/md5sums); dpkg-deb --build "$name"
    done
    mv wakedisk-{bench,docs}.deb sources; dpkg --root=root --log=dpkg.log -i ./*.deb'
jobs[real-dpkg]='dpkg --root=root --log=dpkg.log -i sources/*.deb'

# A cold start is recorded from the mount to the end of its command.
cold_starts[python-import]='python -c "import pandas"'
cold_starts[python-solve]='python -c "import scipy.optimize; scipy.optimize.minimize(abs, 1)"'
cold_starts[python-plot]='python -c "import matplotlib.pyplot as plot; plot.plot(range(9)); plot.savefig(\"/tmp/a.png\")"'
cold_starts[git-test]='cd /srv/analysis; git status; python -m pytest --noconftest networkx/classes/tests/test_graph.py'
cold_starts[node-check]='cd /srv/web; git status; node_modules/.bin/tsc --noEmit'
cold_starts[node-build]='cd /srv/web; node_modules/.bin/webpack'
cold_starts[native-build]='cd /srv/native; git status; clang++ main.cpp; ./a.out'

wait_until() {
    for _ in $(seq 600); do
        if "$@"; then return 0; fi
        sleep 0.1
    done
    echo "timeout: $*" >&2
    return 1
}

# start_proxy NAME [OPTION]. The delays make requests that the guest issues concurrently overlap in the recording.
start_proxy() {
    rm -f "$scratch"/{nbdkit.sock,nbdkit.pid,uri}
    nbdkit -f -U "$scratch/nbdkit.sock" -P "$scratch/nbdkit.pid" --threads 64 --filter=delay --filter=cow \
        file "$image" rdelay=10ms wdelay=2ms &
    nbdkit_pid=$!
    wait_until test -s "$scratch/nbdkit.pid"
    wakedisk trace record "nbd+unix:///?socket=$scratch/nbdkit.sock" --socket "$scratch/proxy.sock" \
        --output "$output_directory/$1.trace" "${@:2}" >"$scratch/uri" &
    proxy_pid=$!
    wait_until test -s "$scratch/uri"
    uri=$(head -1 "$scratch/uri")
}

mount_disk() {
    mkdir -p "$scratch"/{fuse,root}
    nbdfuse -C 1 "$scratch/fuse/disk" "$uri" &
    wait_until test -e "$scratch/fuse/disk"
    device=$(losetup --find --show --direct-io=on --sector-size 4096 "$scratch/fuse/disk")
    # The default of a virtio disk.
    blockdev --setra 256 "$device"
    if [[ -v "cold_starts[$name]" ]]; then toggle_recording; fi
    # A timed journal commit would be recorded as a dependency of the request that happens to follow it.
    mount -o noatime,commit=600 "$device" "$scratch/root"
    if [[ $name != real-* ]]; then mount -t proc proc "$scratch/root/proc"; fi
}

toggle_recording() {
    kill -USR1 "$proxy_pid"
    sleep 0.05
}

run_in_guest() {
    if [[ $name == real-* ]]; then
        env -i --chdir "$scratch/root" PATH=/usr/sbin:/usr/bin GIT_CONFIG_NOSYSTEM=1 SOURCES="$scratch/sources.tar" \
            bash -ec "$1" >/dev/null
        return
    fi
    env -i HOME=/root PATH=/srv/venv/bin:/usr/sbin:/usr/bin /usr/sbin/chroot "$scratch/root" bash -ec "$1" >/dev/null
}

stop_all() {
    if mountpoint -q "$scratch/root"; then umount --recursive "$scratch/root"; fi
    if [[ -v device ]]; then losetup --detach "$device"; fi
    if mountpoint -q "$scratch/fuse"; then wait_until fusermount3 -quz "$scratch/fuse"; fi
    if [[ -v proxy_pid ]]; then kill "$proxy_pid" && wait "$proxy_pid"; fi
    if [[ -v nbdkit_pid ]]; then kill "$nbdkit_pid"; fi
    unset device proxy_pid nbdkit_pid
    wait
}
trap 'stop_all; rm -rf --one-file-system "$scratch"' EXIT

if (($# == 0)); then set -- image "${!jobs[@]}" "${!cold_starts[@]}"; fi
for name in "$@"; do
    image=$system_image
    job_options=(--paused)
    if [[ $name == real-* ]]; then
        image=$scratch/$name.img
        job_options+=(--with-data)
        git -C "$output_directory/.." archive --output "$scratch/sources.tar" HEAD 'crates/*.rs' 'tools/*.rs' 'docs/*.md'
        truncate --size 8G "$image"
        mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 "$image"
    fi
    if [[ $name == image ]]; then
        start_proxy image
        nbdcopy --connections 1 --destination-is-zero --sparse 65536 --request-size 1048576 --requests 8 "$image" "$uri"
    elif [[ -v "jobs[$name]" ]]; then
        start_proxy "$name" "${job_options[@]}"
        mount_disk
        run_in_guest "${job_setups[$name]}; sync -f /"
        toggle_recording
        run_in_guest "${jobs[$name]}; sync -f /"
        toggle_recording
    else
        command=${cold_starts[$name]?is not the name of a trace}
        start_proxy "$name" --paused
        mount_disk
        run_in_guest "$command"
        toggle_recording
    fi
    stop_all
    tail -1 "$scratch/uri"
done

# shellcheck shell=dash
# Runs the log server's packaged unit under systemd, with TLS, as one of the only two servers that a host can reach.
# shellcheck source=crates/wakedisk/tests/guest/image/systemd.sh
. /systemd.sh

# Succeeds if a write to the write-through file completes while the bucket is stopped.
check_flush() {
  local status=0
  rm -f /tmp/written
  kill -STOP "$store_pid"
  (write_unflushed "$file" && touch /tmp/written) &
  sleep 3
  test -e /tmp/written || status=1
  kill -CONT "$store_pid"
  wait $! && return "$status"
}

count_starts() {
  grep -c 'log server is ready' /tmp/wakedisk-log-server.service.log
}

has_started_twice() {
  [ "$(count_starts)" = 2 ]
}

start_store
# The journal needs O_DIRECT.
truncate -s 512M /tmp/drive
losetup /dev/loop0 /tmp/drive
/bin/mke2fs -q -t ext4 /dev/loop0
mkdir -p /var/lib
mount /dev/loop0 /var/lib
start_systemd wakedisk-log-server.service
cp /files/cert.pem /files/key.pem /etc/wakedisk
cp /files/cert.pem /etc/wakedisk/ca.pem
chmod 644 /etc/wakedisk/*.pem
sed "s/^WAKEDISK_TOKEN=/&$WAKEDISK_TOKEN/; s/^WAKEDISK_ZONE=/&a/; s/=16G/=128M/" /files/packaging/log-server.env >/etc/wakedisk/log-server.env
chmod 600 /etc/wakedisk/log-server.env
export WAKEDISK_TLS_CERT=/files/cert.pem WAKEDISK_TLS_KEY=/files/key.pem WAKEDISK_TLS_CA=/files/cert.pem
export WAKEDISK_API=https://127.0.0.1:7001

set -x
run_systemctl start wakedisk-log-server
for port in 7502 7503; do
  wakedisk log-server --listen "127.0.0.1:$port" --zone "zone-$port" --data-dir "/var/lib/$port" --capacity 128M >"/tmp/$port.log" 2>&1 &
  wait_until grep listening "/tmp/$port.log"
done
third_pid=$!
wait_until count_starts
grep 'CapEff:.0*$' "/proc/$(get_service_pid)/status"
grep 'Seccomp:.2' "/proc/$(get_service_pid)/status"
start_host 1 --log-server tls://127.0.0.1:7500 --log-server tls://127.0.0.1:7502 --log-server tls://127.0.0.1:7503
# Under emulation, a TLS handshake can exceed its timeout.
wait_until wakedisk create disk --size 1G
wait_until wake_file disk
file=$(echo /tmp/sockets-1/files/*)
kill "$third_pid"
wait_until check_flush

echo '# A reload, a crash and a stop'
run_systemctl reload wakedisk-log-server
kill -KILL "$(get_service_pid)"
wait_until has_started_twice
wait_until check_flush
run_systemctl stop wakedisk-log-server
test "$(run_systemctl show --value --property Result wakedisk-log-server)" = success
has_started_twice
check_content "$file"
trap - EXIT

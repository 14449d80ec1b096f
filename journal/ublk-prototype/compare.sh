for kind in nbd ublk; do
  kernel-devices $kind & sleep 1
  d=/dev/nbd0; [ $kind = ublk ] && d=/dev/ublkb0
  fio --name=fill --filename=$d --rw=write --bs=1M --size=64M --direct=1 >/dev/null
  run() { n=$1; shift; echo "$kind $n $(fio --name=x --filename=$d --size=64M --minimal "$@" | awk -F';' '{print "iops", $8+$49}')"; }
  for i in 1 2 3; do
  run read4k-qd1 --rw=randread --bs=4k --direct=1 --io_size=16M
  run read4k-qd32 --rw=randread --bs=4k --direct=1 --ioengine=libaio --iodepth=32 --io_size=32M
  run write1M --rw=write --bs=1M --direct=1
  run buffered16k-fsync --rw=randwrite --bs=16k --fsync=1 --io_size=16M
  done
done

#!/usr/bin/env bash
# N1726: H10, E4: `{file}` serves loop devices, and a standalone run works on any machine.
# No fault. A job in a cgroup (v2) with 200 MiB mounts `{file}` and writes a large file there. The disk then takes 40 kB/s or less, so the job all but hangs.
# An ordinary node does the same once the loop device's pages reach the host's own limit of dirty pages, as with a low vm.dirty_bytes.
# Cause: the kernel throttles the node's appends to the overlay (balance_dirty_pages) for the dirty pages that only those appends can clean.
# CONTROL=1 sets no limit.
# The host is an emulated guest, so this machine's settings stay as they are. It needs the guest of test/linuxguest/build.
# Open bug.
# Shows only sometimes.
. "${LIB:?}/preamble.bash"
guest=$DOWNLOADS/swarmboot-linuxguest
{ mkdir "$W/root" && cd "$W/root" && cpio --quiet -i <"$guest/initrd" && cp "$SB" bin/swarmboot; } || exit 2
ldd "$SB" 2>/dev/null | grep -o '/[^ ]*' | xargs -r cp -L --parents -t .
cat >job <<'END'
losetup /dev/loop0 "$1" || exit
mke2fs -i 1048576 -b 4096 /dev/loop0 >/dev/null && mkdir m && mount -t ext4 /dev/loop0 m || exit
dd if=/dev/zero of=m/f bs=1M count=400 conv=fsync 2>/dev/null &
taken() { du -sk cache/runs | cut -f1; }
sleep 10; before=$(taken); sleep 10
echo "RESULT $(($(taken) - before)) $(for p in $(pidof swarmboot); do cat /proc/$p/task/*/stack; done | grep -c 'balance_dirty_pages+') ."
poweroff -nf
END
cat >init <<'END'
#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev; mkdir /dev/shm /w
depmod; modprobe -a virtio_pci virtio_blk fuse loop; ip link set lo up
mount -t cgroup2 none /sys/fs/cgroup; cd /sys/fs/cgroup; echo +memory >cgroup.subtree_control; mkdir job; echo "$LIMIT" >job/memory.max
mount -t ext4 /dev/vda /w; cd /w
echo 'origins = ["127.0.0.1:7000"]' >sb.toml
export SWARMBOOT_CONFIG=/w/sb.toml SWARMBOOT_KEY=/w/key SWARMBOOT_MONITOR=off
swarmboot keygen --out key
swarmboot origin --listen 127.0.0.1:7000 --store store 2>origin.log &
until swarmboot images; do sleep 1; done
head -c 65536 /dev/urandom >base.raw; swarmboot publish base.raw --format raw --name base
echo $$ >/sys/fs/cgroup/job/cgroup.procs
swarmboot run base --standalone --size 1GiB --cache-dir cache -- sh /job {file}
poweroff -nf
END
find . | cpio --quiet -o -H newc >../initrd
{ cd .. && mkfs.ext4 -q device 4G >/dev/null; } || exit 2
limit=200M; [ "$CONTROL" != 1 ] || limit=max
timeout 90 qemu-system-x86_64 -accel tcg -smp 2 -m 3G -nodefaults -display none -serial stdio -no-reboot -kernel "$guest/vmlinuz" -initrd initrd \
	-append "console=ttyS0 quiet panic=-1 no_timer_check clearcpuid=cx16 LIMIT=$limit" -drive file=device,format=raw,if=virtio,cache=unsafe </dev/null >console 2>&1
read -r _ moved throttled _ < <(grep ^RESULT console) || { tail console; exit 2; }
if [ "$moved" -lt 1000 ] && [ "$throttled" -gt 0 ]; then wrong "the disk took $moved KiB in 10 s; throttled threads of the node: $throttled"; fi
right "the disk took $moved KiB in 10 s"

#!/usr/bin/env bash
# N704: publishing.md (it "refuses any input that looks unfinished"), what is left of N667: `dd` writes to a partition and exits, while an idle process
# has that partition open. The whole disk is then published. That exits 0, and the image lacks the write for good.
# Cause: forgetCached syncs only the whole disk's page cache. A partition has its own, which the kernel writes out at its last close, or 30 s later.
# CONTROL=1 leaves out the idle process. MAPPED=1 syncs the write, and has the idle process map the disk, so that its stale pages cannot be dropped.
. "${LIB:?}/preamble.bash"
farm $A; origin A; node 1; truncate -s 32M d.img; head -c 4M /dev/urandom >new
disk=$(loop_device -P d.img) || broken losetup
addpart $disk 1 2048 $((31 * 2048)); part=${disk}p1; await 5 test -b $part || broken partition
if [ $CONTROL = 1 ]; then touch held
elif [ "${MAPPED:-0}" = 1 ]; then python3 -c 'import mmap, os, sys, time; m = mmap.mmap(os.open(sys.argv[1], 0), 32 << 20, prot=1); m[:]; open("held", "w"); time.sleep(600)' $disk & PID[idle]=$!
else { touch held; exec sleep 600; } <$part & PID[idle]=$!; fi; wait_for test -e held
dd if=new of=$part bs=1M status=none ${MAPPED:+conv=fsync} || broken dd
"$SB" publish $disk --name rc1 || right "it is refused"
qemu-img convert -f raw -O raw "$("$SB" attach rc1 --vm v --data n1)" got.img || broken read
cmp -s -n 4M -i 0:1M new got.img && right "the image has the write"
wrong "the image lacks a write that had ended before the publish began"

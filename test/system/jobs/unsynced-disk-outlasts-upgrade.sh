#!/usr/bin/env bash
# X7, promise 5: 0.6.0 did not sync a plain job's disk. Such a job goes on through an upgrade of its node. After a crash of the file
# system its disk is refused, unless it has been kept, and so synced.
. "${LIB:?}/preamble.bash"
release 7247799c
{ mkdir fs && truncate -s 512M device && mkfs.ext4 -q device && mount -o loop device fs && mkdir fs/n1 && ln -s fs/n1 n1; } || broken "the file system"
farm $A; BIN=$OLD origin A; BIN=$OLD pub rc1; BIN=$OLD node 1
declare -A job
for vm in passing kept crashed; do
  "$OLD" run rc1 --vm $vm -- sh -ec 'qemu-io -f raw -c "write -P 7 0 1M" -c flush "$SWARMBOOT_URI"
    touch "$0.wrote"; until [ -e "$0.go" ]; do sleep .1; done
    qemu-io -f raw -c "read -P 7 0 1M" "$SWARMBOOT_URI"' $vm >$vm.log 2>&1 & job[$vm]=$!
  wait_for test -e $vm.wrote
  grep -q '"unsynced":true' n1/vms/$vm/vm.json || broken "the disk is synced"
done
SIG=KILL stop 1; node 1
touch passing.go; wait "${job[passing]}" || wrong "the job did not outlast the upgrade: $(cat passing.log)"
exits 0 detach kept --keep
crash fs; SIG=KILL stop 1
{ await 10 umount fs && mount -o loop device fs; } || broken "the new mounting"
node 1
disk crashed .refused | grep -q 'never synced' || wrong "the unsynced disk is served after the crash"
io "$(disk kept .uri)" 'read -P 7 0 1M' -r || wrong "the kept disk lacks its write: $(cat said)"
right "the job went on, the kept disk is whole, and the unsynced one is refused"

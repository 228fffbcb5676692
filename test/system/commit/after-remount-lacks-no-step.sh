#!/usr/bin/env bash
# N1722: L17, W12: `run --commit` refuses a disk that was in trouble, and a disk that a remount may have cut short is not served to a guest that lives on.
# A job's first step writes without a flush, as `nbdcopy` and `dd` do, and exits. The host's file system then crashes and is mounted again,
# and the node restarts. The job's next step reads the old bytes. `run` publishes the image without the first step's writes, moves the tag and exits 0.
# Cause: Table.serve (node/disks/vm.go) sets overlay.Options.InUse only for live clients, and not for a live job that holds the disk.
# With CONTROL=1 the node is only killed.
. "${LIB:?}/preamble.bash"
DATA=$W/fs/n SWARMBOOT_DATA=$W/fs/n MEMORY=256MiB
name_origins $A; origin A; SIZE=8M pub base
{ mkdir fs && truncate -s 512M device && mkfs.ext4 -q device && mount -o loop device fs; } || exit 2
node 1
head -c 1M /dev/urandom >payload
"$SB" run base --vm v --commit next --tag latest -- sh -ec '
	nbdcopy payload "$SWARMBOOT_URI"
	touch wrote; until [ -e go ]; do sleep .1; done
	qemu-io -f raw "$SWARMBOOT_URI" -c "write -P 7 4M 4096"' >job.log 2>&1 & job=$!
wait_for test -e wrote
[ "$CONTROL" = 1 ] || crash fs
SIG=KILL stop 1
[ "$CONTROL" = 1 ] || { wait_for umount fs && mount -o loop device fs; } || exit 2
node 1
touch go
wait $job || { [ "$CONTROL" != 1 ] || exit 2; right "the job failed: $(tail -n 1 job.log)"; }
"$SB" export latest latest.raw >/dev/null 2>&1 || exit 2
cmp -s -n 1M payload latest.raw || wrong "run exited 0, and the tag's image lacks the first step's writes; trouble lines: $(grep -c trouble job.log)"
right "the image has both steps' writes"

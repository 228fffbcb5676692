#!/bin/bash
# N1722: L17, W12: `run --commit` refuses a disk that was in trouble, and a disk that a remount may have cut short is not served to a guest that lives on.
# A job's first step writes without a flush, as `nbdcopy` and `dd` do, and exits. The host's file system then crashes and is mounted again,
# and the node restarts. The job's next step reads the old bytes. `run` publishes the image without the first step's writes, moves the tag and exits 0.
# Cause: Table.serve (node/disks/vm.go) sets overlay.Options.InUse only for live clients, and not for a live job that holds the disk.
# With CONTROL=1 the node is only killed. Needs loop devices and nbdcopy.
. "$(dirname "$0")/../lib/start-files.bash"
{ mkdir fs && truncate -s 512M device && mkfs.ext4 -q device && mount -o loop device fs; } || exit 2
node
head -c 1M /dev/urandom >payload
"$SB" run base --vm v --commit next --tag latest -- sh -ec '
	nbdcopy payload "$SWARMBOOT_URI"
	touch wrote; until [ -e go ]; do sleep .1; done
	qemu-io -f raw "$SWARMBOOT_URI" -c "write -P 7 4M 4096"' >job.log 2>&1 & job=$!
await test -e wrote
[ "$CONTROL" = 1 ] || python3 -c 'import fcntl, os; fcntl.ioctl(os.open("fs", 0), 0x8004587D, b"\2\0\0\0")' || exit 2 # the file system crashes
{ kill -9 $NODE; wait $NODE; } 2>/dev/null
[ "$CONTROL" = 1 ] || { umount fs && mount -o loop device fs; } || exit 2
node
touch go
wait $job || { [ "$CONTROL" != 1 ] || exit 2; echo "right: the job failed: $(tail -n 1 job.log)"; exit 0; }
"$SB" export latest latest.raw >/dev/null 2>&1 || exit 2
cmp -s -n 1M payload latest.raw || { echo "WRONG: run exited 0, and the tag's image lacks the first step's writes; trouble lines: $(grep -c trouble job.log)"; exit 1; }
echo "right: the image has both steps' writes"

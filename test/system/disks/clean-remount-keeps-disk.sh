#!/usr/bin/env bash
# N806: P5 as released ("An acknowledged write survives the node's death"; a disk is refused if it "has lost flushed data"), and L7: the node is killed, its
# file system is unmounted cleanly and mounted again, and the node starts. The guest had flushed every write, and nothing is lost. 0.3.0 serves the disk
# again. Now the guest has lost it for as long as it lives, which the new wording of P5 allows. No data is lost: the disk is served once the guest has ended.
# Cause: N290's fix refuses on any watermark of another mounting, even if all writes were flushed.
# CONTROL=1 leaves out the new mounting.
. "${LIB:?}/preamble.bash"
truncate -s 2G d.img; mkfs.ext4 -q d.img; mkdir fs
disk=$(loop_device d.img) && mount "$disk" fs || broken mount; mkdir fs/n1; ln -s fs/n1 n1
farm $A; origin A; node 1; pub rc1; uri=$("$SB" attach rc1 --vm v --data n1) || broken attach
mkfifo in; qemu-io --image-opts "driver=nbd,server.type=unix,server.path=${uri#*socket=},reconnect-delay=8" <in >guest.log 2>&1 & PID[guest]=$!; exec 7>in
echo 'write -f -P 7 0 64k' >&7; wait_for grep -q wrote guest.log
echo flush >&7; wait_for grep -q 'qemu-io> qemu-io> ' guest.log
sleep 2 # the node's own records follow within a second
SIG=KILL stop 1 2>/dev/null
[ $CONTROL = 1 ] || { wait_for umount fs && mount $disk fs; } || broken remount
node 1 7>&-; echo 'read -P 7 0 64k' >&7; await 20 grep -Eq 'read (65536|failed)' guest.log || broken "no answer"
grep -q 'read 65536' guest.log && ! grep -q Pattern guest.log && right "the guest goes on"
"$SB" vms --data n1; wrong "the guest has lost a whole disk: $(tail -n 2 guest.log)"

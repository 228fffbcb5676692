#!/usr/bin/env bash
# X1: a stopped host's disk is copied block by block, and the copy runs in its stead, with its address and machine. It discards a kept disk, and gc runs.
# The trash must keep that disk's removed image until the original is back, and the original's claim must then outlast any grace.
# CONTROL=1 runs the copy at another address.
. "${LIB:?}/preamble.bash"
farm $A $B; origin A; origin B; SIZE=16M pub rc1; export SWARMBOOT_DATA=$W/fs/n
truncate -s 700M disk.img; mkfs.ext4 -q disk.img && mkdir fs && LOOP=$(loop_device disk.img) || broken "a loop device"
up() { mount "$LOOP" fs || broken mount
  "$SB" node --listen "127.0.0.1:$((PORT + $1))" --memory 128MiB --read-patience 3s --background-rate 64KiB 2>>n.log & PID[n]=$!
  await 10 "$SB" status || broken node; }
down() { stop n; wait_for umount fs; }
up 5; "$SB" attach rc1 --vm job >/dev/null && uri=$("$SB" detach job --keep) || broken attach; wait_for reported job
down; cp --sparse=always disk.img original.img

up $((5 + CONTROL)); "$SB" detach job --discard >/dev/null && "$SB" rm rc1 >/dev/null || broken rm
[ "$CONTROL" = 1 ] || wait_for not spared rc1
exits 0 gc
down; dd if=original.img of="$LOOP" bs=4M conv=fsync status=none; up 5
await 20 sh -c '"$0" gc | grep "still in use on"' "$SB" && exits 0 gc --grace 0
same rc1.raw "$uri" 2>read.log && right "the original's kept disk is whole"
wrong "gc freed the image of the original's kept disk: $(cat read.log)"

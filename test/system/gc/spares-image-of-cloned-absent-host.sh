#!/usr/bin/env bash
# X100, promise 6: neither rm nor gc takes data that a disk needs. A host with a kept disk is off, and an exact clone of it runs and
# discards that disk. Once the grace has passed, here 5 s in place of 7 days, gc frees the image. The original then refuses its disk.
# Cause: the clone speaks under the original's ID, and State.graceLeft (internal/origin/catalog/trash.go) only delays the loss.
# CONTROL=1 runs the clone at another address.
# Stated limit.
# docs/promises.md states it under "A host that is off for over 7 days can lose a removed image".
. "${LIB:?}/preamble.bash"
farm $A; origin A; SIZE=16M pub rc1; truncate -s 700M fs.img; mkdir fs; export SWARMBOOT_DATA=$W/fs/n
mkfs.ext4 -q fs.img && loop=$(loop_device fs.img) || broken "a loop device"
up() { mount "$loop" fs || broken mount
  "$SB" node --listen "127.0.0.1:741$1" --memory 128MiB --no-keep-awake --read-patience 5s --background-rate 100kB 2>>n.log & PID[n]=$!
  await 15 "$SB" status || broken "the host"; }
down() { stop n; wait_for umount fs; }
up 0; sb attach rc1 --vm vm && uri=$("$SB" detach vm --keep) || broken attach; wait_for reported vm; down; cp --sparse=always fs.img original.img
up "$CONTROL"; sb detach vm --discard && sb rm rc1 || broken rm
[ "$CONTROL" = 1 ] || wait_for not spared rc1
sb gc --grace 5s && sleep 7 && sb gc --grace 5s || broken gc
mv said answer; down; blkdiscard -f "$loop" 2>said && dd if=original.img of="$loop" bs=64k conv=sparse,fsync status=none || broken restore; up 0; sleep 3
same "$uri" rc1.raw &>said || wrong "the original's kept disk is lost, since gc said: $(head -n 1 answer)"
right "the original's kept disk is whole"

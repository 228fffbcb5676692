#!/usr/bin/env bash
# X113, promise 6: a bootable image can be read while an origin is up. A piece of rc1 has rotted on the only origin.
# A plain publish of rc2, which shares it, says "bootable" and dies. rc2's name is spent, and its reads fail after --read-patience, here 5 s.
# Cause: Upload.Finish (internal/upload/stages.go) binds the name before the origins have read the pieces that it reuses.
# CONTROL=1 damages nothing.
. "${LIB:?}/preamble.bash"
farm $A; origin A; SIZE=64M pub rc1; cp rc1.raw rc2.raw; io rc2.raw 'write -P 7 0 64k'; sleep 3; pack=$(ls -S sA/packs/* | head -n 1)
[ "$CONTROL" = 1 ] || dd if=/dev/zero of="$pack" bs=4k seek=256 count=1 conv=notrunc,fsync status=none
mkfifo progress; "$SB" publish rc2.raw --force-raw --name rc2 >progress 2>&1 & PID[P]=$!
{ grep -q '^bootable' && SIG=KILL stop P; } <progress
node 1 --read-patience 5s; uri=$("$SB" attach rc2 --vm vm 2>said) && same "$uri" rc2.raw &>said && right "the disk is whole"
mv said answer; head -c 4M /dev/urandom >rc2.raw
sb publish rc2.raw --force-raw --name rc2 && right "the name is not spent"
wrong "a bootable image cannot be read ($(head -n 1 answer)), and its name is spent"

#!/usr/bin/env bash
# N1520: C11 and promise 6: uploads lose nothing to gc, and a bootable image has its reused pieces.
# While `publish rc2.qcow2 --base rc1 --early` compresses, a routine `gc --keep-last 1` removes rc1 and frees the pieces that rc2 takes over.
# The publish says `bootable`, a waiting job starts and gets I/O errors, and the name is spent on an image that no repeat can finish.
# Cause: a lease keeps only what Find and Offer have named, and a delta names none of its base's pieces. Upload.ReadAhead and
# Origin.readAhead do not call Lease.Keep for the base. Without --early the upload is lost too, and exits 1.
. "${LIB:?}/preamble.bash"
. "$LIB/stages.bash"
POLL=.05 MEMORY=256MiB

farm $A $B; origin A; origin B
head -c 20M /dev/urandom >rc1.raw; truncate -s 220M rc1.raw; head -c 1M /dev/urandom >nightly.raw
pub rc1
"$SB" publish nightly.raw --format raw --name nightly >nightly.log 2>&1 || broken "publish nightly"
head -c 150M /dev/urandom | base64 -w 0 >change
{ qemu-img create -q -f qcow2 -b rc1.raw -F raw rc2.qcow2 && qemu-io -c "write -s change 20M 200M" rc2.qcow2; } >/dev/null || broken overlay
qemu-img rebase -u -F raw -b "rc1@$("$SB" publish rc1.raw --format raw --name rc1 2>/dev/null | tail -n 1)" rc2.qcow2 || broken rebase
head -c 20M rc1.raw | cat - change >want; rm rc1.raw change # this machine has only the overlay
node 1 --read-patience 10s; "$SB" gc >gc.log 2>&1 || broken gc
"$SB" attach rc2 --vm v --data n1 --read-only --wait 40s >uri 2>attach.log & PID[job]=$!
command=(rc2 rc2.qcow2 --base rc1 --tag latest --codec zstd-small --early)
GOMAXPROCS=1 start "${command[@]}"
sending() { [ -n "$(find sA/incoming sB/incoming -name '*.pack' -size +1k)" ]; }; await 30 sending || broken "the upload has not begun"
kill -STOP "${PID[rc2]}" # a real image takes longer than a gc
bootable rc2 && broken "the publish was too quick"
[ "$CONTROL" = 1 ] || timeout 5 "$SB" gc --keep-last 1 >gc.log 2>&1
kill -CONT "${PID[rc2]}"; wait "${PID[rc2]}"; first=$?; said=$(grep '^bootable' rc2.log)
[ $first = 0 ] || { start "${command[@]}"; wait "${PID[rc2]}"; second=$?; }
wait "${PID[job]}"
reads=$(timeout 50 qemu-img compare -f raw -F raw "$(cat uri)" want 2>&1) && safe rc2 && right "rc2 is published and whole"
wrong "gc took the pieces of a publish under way:
$(cat gc.log)
publish said \"$said\" and exited $first; its repeat exited ${second:-}: $(tail -n 1 rc2.log)
the job got: $(cat attach.log) $reads"

#!/usr/bin/env bash
# N1619: S8 and G3: if an --early publish is cut off, running the same command again finishes it, and the reads that wait then succeed.
# `publish rc2.qcow2 --base rc1 --early --tag latest` is killed after `bootable`. A routine `gc --keep-last 1` spares rc2, and so all the
# pieces that it takes from rc1, but removes the name rc1. The repeat exits 1, so rc2 never becomes safe and its guests' reads fail.
# Cause: image/publish/base.go, openBase, needs the base's name to be live even for a repeat. (Run already lets a repeat's --parent be gone.)
. "${LIB:?}/preamble.bash"
. "$LIB/stages.bash"
POLL=.05 MEMORY=256MiB

farm $A $B; origin A; origin B; node 1 --read-patience 30s
head -c 40M /dev/urandom >rc1.raw; head -c 30M /dev/urandom >change; head -c 1M /dev/urandom >nightly.raw
pub rc1
"$SB" publish nightly.raw --format raw --name nightly >nightly.log 2>&1 || broken "publish nightly"
{ qemu-img create -q -f qcow2 -b rc1.raw -F raw rc2.qcow2 && qemu-io -c "write -s change 4M 30M" rc2.qcow2 && qemu-img convert -O raw rc2.qcow2 want; } >/dev/null || broken overlay
qemu-img rebase -u -F raw -b "rc1@$("$SB" publish rc1.raw --format raw --name rc1 2>/dev/null | tail -n 1)" rc2.qcow2 || broken rebase
rm rc1.raw # this machine has only the overlay
command=(rc2 rc2.qcow2 --base rc1 --early --tag latest)
slow 40mbit; start "${command[@]}"; await 30 bootable rc2 || broken "publish rc2"
uri=$("$SB" attach rc2 --vm v --data n1 --read-only 2>attach.log) || broken attach
SIG=KILL stop rc2; fast
[ "$(stage rc2)" = bootable ] || broken "rc2 was not caught between its stages"
[ "$CONTROL" = 1 ] || "$SB" gc --keep-last 1 >gc.log 2>&1 || broken gc
start "${command[@]}"; wait "${PID[rc2]}"; code=$?
reads=$(timeout 70 qemu-img compare -f raw -F raw "$uri" want 2>&1) && [ $code = 0 ] && right "the repeat has finished rc2"
wrong "the repeat exited $code: $(tail -n 1 rc2.log)
rc2 is $(stage rc2), and its guest got: $reads"

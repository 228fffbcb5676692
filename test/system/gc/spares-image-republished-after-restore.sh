#!/usr/bin/env bash
# N1521: C10, T3, U4: after a restore the farm may have forgotten a disk on a host that is off, so gc waits 7 days.
# A pair is restored by the manual's steps, and rc2, which is newer than the backup, is published again as `forget --lost-history` advises. A host that
# is off has a kept disk on rc2. The runbook's `gc --keep-last` then frees rc2 at once, and the host refuses that disk when it is back a moment later.
# Cause: State.pardon (catalog/history.go) notes only a restart at the old Seq. The lost history went beyond that, but graceLeft (catalog/trash.go)
# and Host.mayUse give an image with a later Seq neither a grace nor a claim. CONTROL=1 takes the backup after rc2's publish.
. "${LIB:?}/preamble.bash"
SIZE=1M PROBE=vms
export SWARMBOOT_ORIGINS=$A,$B; PEERS=$A,$B
back_up() { await 10 sb backup --store sA --out backup || broken "backup: $(cat said)"; }
origin A; origin B; node 1; node 2; pub rc1; wait_for hosts_up 2
[ "$CONTROL" = 1 ] || back_up; pub rc2; [ "$CONTROL" = 1 ] && back_up
uri=$("$SB" attach rc2 --data n1 --vm vm 2>said) && qemu-io -f raw -c 'write -P 7 0 4k' -c flush "$uri" >said && "$SB" detach vm --keep --data n1 >said 2>&1 || broken "the disk: $(cat said)"
cp rc2.raw want; qemu-io -f raw -c 'write -P 7 0 4k' want >said; wait_for reported vm; stop 1 A B
rm -r sA sB; cp -a backup sA; origin A; origin B; wait_for hosts_up 1
await 15 sb forget --lost-history && await 15 sb publish rc2.raw --format raw --name rc2 && await 15 sb images --check || broken "the restore: $(cat said)"
pub rc3; await 15 sb gc --prefix rc --keep-last 1 || right "nothing is freed: $(cat said)"; cp said collected
node 1; wait_for hosts_up 2
uri=$("$SB" attach rc2 --resume --data n1 --vm vm 2>said) && timeout 30 qemu-img compare -q -f raw -F raw want "$uri" && right "the kept disk reads right"
wrong "gc said ($(tr '\n' ';' <collected)), and the kept disk is lost: $(cat said)"

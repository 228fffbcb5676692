#!/usr/bin/env bash
# N1521: C10, T3, I16: gc takes no data that a disk needs, and spares an image for a host that is down. A store may join a farm.
# A lone origin serves a store that `publish --store` filled. A host keeps a disk on its image, and is switched off. The origin then joins another.
# `rm` and a plain `gc` free the image at once, and the host refuses the disk when it is back a moment later. No machine has failed.
# Cause: such a log counts as blank (Member.head), so it gives way with all its hosts' rows. takeStrays (origin/shelf.go) then binds the image with
# a Seq beyond the last restart, for which graceLeft (catalog/trash.go) allows no grace. CONTROL=1 starts the other origin on an empty folder.
. "${LIB:?}/preamble.bash"
SIZE=1M PROBE=vms
export SWARMBOOT_ORIGINS=$A; PEERS=none
pub base --store sA --origins none; origin A; node 1
uri=$("$SB" attach base --data n1 --vm vm 2>said) && qemu-io -f raw -c 'write -P 7 0 4k' -c flush "$uri" >said && "$SB" detach vm --keep --data n1 >said 2>&1 || broken "the disk: $(cat said)"
qemu-io -f raw -c 'write -P 7 0 4k' base.raw >said; wait_for reported vm; stop 1; sleep 1
[ "$CONTROL" = 1 ] || { origin B; pub other --origins $B; stop B; }
export SWARMBOOT_ORIGINS=$A,$B; PEERS=$A,$B; stop A; origin A; origin B
if ! { await 20 sb images --check && await 10 sb inspect base; }; then # a store that a host has used may refuse to join, and goes on alone
  export SWARMBOOT_ORIGINS=$A; PEERS=none; stop A B; origin A
fi
await 15 sb rm base && await 15 sb gc || broken "rm or gc: $(cat said)"; cp said collected
node 1; wait_for hosts_up 1
uri=$("$SB" attach base --resume --data n1 --vm vm 2>said) && timeout 30 qemu-img compare -q -f raw -F raw base.raw "$uri" && right "the kept disk reads right"
wrong "gc said ($(tr '\n' ';' <collected)), and the kept disk is lost: $(cat said)"

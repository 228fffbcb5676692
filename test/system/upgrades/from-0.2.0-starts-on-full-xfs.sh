#!/usr/bin/env bash
# N94: O11: a guest has filled its host's XFS disk, as 0.2.0 allowed, and the package upgrade restarts the node. The new node exits
# ("control.sock: bind: no space left on device"), so no disk on the host is served, and `detach` cannot make room. The old one could not
# restart either, but the upgrade forces the restart, and its steps do not warn. Cause: Dir.Listen (node/datadir) relies on a reserve
# that 0.2.0 never made. CONTROL=1 is the corrected procedure: make room first.
# Open bug.
. "${LIB:?}/preamble.bash"
release efbb8a3; truncate -s 320M disk.img; mkdir fs; mkfs.xfs -q disk.img && mount -o loop disk.img fs || broken mount
mkdir fs/node; ln -s fs/node n1; farm $A; BIN=$OLD; origin A; pub rc1; node 1
uri=$("$OLD" attach rc1 --vm small) && qemu-io -f raw "$uri" -c 'write -P 7 0 64k' -c flush >/dev/null || broken attach
big=$("$OLD" attach rc1 --vm big --size 1G) || broken attach
qemu-io -f raw "$big" -c 'write -P 1 0 1G' >/dev/null 2>&1; for i in $(seq 40); do qemu-io -f raw "$big" -c "write ${i}00k 60k"; done >/dev/null 2>&1
qemu-io -f raw "$uri" -c 'read -P 7 0 64k' >/dev/null || broken "0.2.0 does not serve on the full disk"
[ $CONTROL != 1 ] || "$OLD" detach big || broken detach
BIN=$SB; stop A; origin A; stop 1; "$SB" node --listen 127.0.0.1:$((PORT + 5)) --memory 128MiB 2>new.log & PID[1]=$!
await 10 qemu-io -r -f raw "$uri" -c 'read -P 7 0 64k' && right "the guest's disk is served"
wrong "after the upgrade the other guest's disk is not served: $(tail -1 new.log)"

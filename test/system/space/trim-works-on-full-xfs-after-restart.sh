#!/usr/bin/env bash
# N303: W7 and docs/hosts.md ("on a full host, a trim that frees 4 KiB or more succeeds while the device can take its record"): once the node has
# restarted on a full XFS, a trim that would free 100 MiB gets ENOSPC. Without the restart it succeeds. So the guest cannot make room.
# The cause was that the watermark, and the checkpoint that frees the room, are new files, and XFS makes none when it is nearly full.
# CONTROL=1 does not restart the node.
. "${LIB:?}/preamble.bash"
DATA=fs/n MEMORY=''
name_origins $A; origin A; pub a
mkdir fs; truncate -s 700M device; mkfs.xfs -q device >/dev/null && mount -o loop device fs || exit 2
node 1
SOCKET=$("$SB" attach a --vm v --size 1G --data fs/n) || exit 2; SOCKET=${SOCKET#*socket=}
# The guest is one QEMU process, which reconnects as with the forms that attach prints.
coproc GUEST { exec qemu-io -t writeback --image-opts "driver=nbd,server.type=unix,server.path=$SOCKET,export=v,reconnect-delay=15,discard=unmap" 2>&1; }
guest() { echo "$1" >&"${GUEST[1]}"; SAID=; local c; while [[ $SAID != *"qemu-io> " ]] && IFS= read -r -N1 -t 30 -u "${GUEST[0]}" c; do SAID+=$c; done; SAID=${SAID%qemu-io> }; }
read -r -N9 -t 10 -u "${GUEST[0]}" _ || exit 2
guest 'write -P 7 0 150M'; [[ $SAID = wrote* ]] || exit 2
guest flush; sync -f fs; for _ in 1 2; do fill fs; sync -f fs; done
[ "$CONTROL" = 1 ] || { SIG=KILL stop 1; node 1; }
guest 'read 0 4k'; guest 'discard 0 100M'
[[ $SAID = "discard 104857600"* ]] && for _ in $(seq 100); do guest 'write 0 1M'; [[ $SAID = wrote* ]] && exit 0; sleep .1; done
grep -m1 'request failed' n1.log; wrong "the guest cannot make room by a trim: $SAID"

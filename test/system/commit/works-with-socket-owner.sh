#!/usr/bin/env bash
# N1626: L17, L13: `run --commit` publishes a passed job's disk, and if that fails "you can commit it yourself" (hosts.md).
# A member of the control group whose hypervisor runs as another user adds --socket-owner, as hosts.md says. The whole job runs and passes,
# and then its commit fails with "permission denied". The member's own `commit` of the kept disk fails too, and so does the socket owner's.
# Cause: node/disks/sockets.go listen gives even a kept disk's socket only to record.Owner, and node/commit Open reads through that socket.
# CONTROL=1 leaves out --socket-owner.
. "${LIB:?}/preamble.bash"
POLL=.02 MEMORY=256MiB
name_origins $A; origin A; pub rc1 --tag latest
chmod 755 "$W"; cp "$SB" swarmboot; SB=$W/swarmboot; chmod 755 "$SB"; chmod 644 sb.toml
"$SB" keygen --from k --role publisher --out ci.key >/dev/null && chown 7001 ci.key && install -d -o 7001 job || broken keygen
as() { local u=$1; shift; setpriv --reuid "$u" --regid "$u" --groups 7000 "$@"; }
node 1 --control-group 7000
[ "$CONTROL" = 1 ] && QEMU=7001 FLAG= || QEMU=7002 FLAG=--socket-owner=7002
as 7001 "$SB" run rc1 --vm build $FLAG --commit rc2 --key ci.key -- \
  sh -ec 'echo "$SWARMBOOT_URI" >job/uri; for i in $(seq 200); do [ -e ended ] || sleep .1; done' >job.log 2>&1 & RUN=$!
if ! await 10 test -s job/uri; then
  wait $RUN; [ $? = 2 ] && [ "$CONTROL" = 0 ] && right "run refused these flags before the job started"
  broken "the job"
fi
as $QEMU qemu-io -f raw -c 'write -P 5 0 1M' "$(cat job/uri)" >guest.log 2>&1 || broken "the guest" # as libvirt would start it
touch ended; wait $RUN; code=$?
[ $code = 0 ] && right "the job's image is published"
[ "$CONTROL" = 0 ] || broken "the commit"
as 7001 "$SB" commit build --name rc2 --key ci.key >commit.log 2>&1
wrong "a passed job exited $code, and its user's own commit exited $?: $(grep -m1 '^swarmboot:' job.log | sed "s|$W/||")"

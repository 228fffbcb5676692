#!/usr/bin/env bash
# N1624: H13: the libvirt hook deletes a domain's disk when the domain stops.
# If the domain stops while the node is restarting (one second here), the hook fails at once, and libvirt ignores that. The disk stays
# for ever, since a default ttl spares it. `drain` never ends, and no other domain with that socket path starts. `run` copes with the same fault.
# Cause: cli/libvirt_hook.go Run calls detach once, without run.go's overRestart, and leaves no note for the node's next run.
# CONTROL=1 leaves out the restart.
. "${LIB:?}/preamble.bash"
POLL=.02 MEMORY=256MiB
name_origins $A; origin A; pub rc1 --tag latest
echo 'ttl = "2s"' >>sb.toml
node 1
hook() {
  echo "<domain><name>$1</name><metadata><s:disk xmlns:s='urn:swarmboot:libvirt:1' image='rc1' socket='$W/slot.sock' owner='0'/></metadata></domain>" |
    "$SB" libvirt-hook -- "$@" - >hook.log 2>&1
}
hook job1 prepare begin && qemu-io -f raw -c 'write 0 1M' "nbd+unix:///?socket=$W/slot.sock" >guest.log 2>&1 || broken "the start"
[ "$CONTROL" = 1 ] || { stop 1; }
hook job1 release end & HOOK=$!
[ "$CONTROL" = 1 ] || { sleep 1; node 1; }
wait $HOOK
gone() { "$SB" vms --json | jq -e 'length == 0'; }
await 10 gone && right "the stopped domain's disk is deleted"
hook job2 prepare begin; code=$?
wrong "the stopped domain's disk stays (\"$("$SB" drain 2>&1)\"), and the next domain's hook exits $code"

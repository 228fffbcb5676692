#!/usr/bin/env bash
# N1624, H13: the disk of a libvirt domain stayed if the domain stopped while the node was down for longer than the hook waits.
# CONTROL=1 leaves the node up.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
hook() {
  echo "<domain><metadata><s:disk xmlns:s='urn:swarmboot:libvirt:1' image='rc1' socket='$W/s' owner='0'/></metadata></domain>" |
    "$SB" libvirt-hook -- web "$@" - >>hook.log 2>&1
}
hook prepare begin || broken "the start"
[ "$CONTROL" = 1 ] || stop 1
hook release end
[ "$CONTROL" = 1 ] || node 1
gone() { "$SB" vms --json | jq -e 'length == 0'; }
await 5 gone && right "the disk is deleted"
wrong "the stopped domain's disk stays"

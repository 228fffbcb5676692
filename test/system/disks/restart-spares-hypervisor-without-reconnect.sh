#!/usr/bin/env bash
# X22: A hypervisor that does not reconnect loses its disk when the node restarts. Here that is QEMU with the plain URI, which stands for
# Firecracker, vhost-user-blk without `reconnect`, and libvirt before 9.2. Cause: a connection ends with the node's process.
# CONTROL=1 leaves the restart out.
# Stated limit.
# docs/promises.md states it under "A hypervisor must reconnect to outlast a restart of the node".
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1; uri=$("$SB" attach rc1 --vm guest --data n1) || broken attach
mkfifo commands; qemu-io -f raw "$uri" <commands >guest.log 2>&1 & PID[guest]=$!; exec 3>commands
echo 'read 0 4k' >&3; await 10 grep -q 'read 4096' guest.log || broken "the first read"
[ "$CONTROL" = 1 ] || { stop 1; node 1 3>&-; }
echo 'read 1M 8k' >&3; await 20 grep -Eq 'read 8192|failed' guest.log
grep -q 'read 8192' guest.log && right "the guest reads on"
wrong "$(grep failed guest.log)"

#!/usr/bin/env bash
# N2160, promise 3: no other guest gets a guest's writes.
# `detach --force` takes a resumed disk from a guest that has only read. After the next resume, that guest reconnects, and overwrites its successor's data.
# Cause: the disk was kept again under its old socket's name.
# CONTROL=1 adds --keep to the detach.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
exits 0 attach rc1 --vm vm; exits 0 detach vm --keep
socket=$("$SB" attach rc1 --vm vm --resume --json | jq -r .socket)
mkfifo orders
qemu-io --image-opts "driver=nbd,server.type=unix,server.path=$socket,reconnect-delay=5" <orders >old.log 2>&1 & old=$!
exec 3>orders; echo 'read 0 4k' >&3; await 20 grep -q 'read 4096' old.log || broken "the first guest"
if [ "$CONTROL" = 1 ]; then exits 0 detach vm --force --keep; else exits 0 detach vm --force; fi
uri=$("$SB" attach rc1 --vm vm --resume) || broken "the second resume"
qemu-io -f raw -c 'write -P 2 0 4k' "$uri" >new.log || broken "the second guest"
echo 'write -P 1 0 4k' >&3; exec 3>&-; wait $old
qemu-io -f raw -c 'read -P 2 0 4k' "$uri" >>new.log || wrong "the guest that was cut off has overwritten the next one's data"
[[ $uri != *"$socket"* ]] || wrong "the disk is back at the socket that the old guest dials"
right "the old guest stays cut off"

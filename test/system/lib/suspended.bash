# shellcheck shell=bash
# X151: gc deletes a pack that a suspended `publish --store` has open. PACK_OWNER, if it is set, owns that pack.
mkdir fs; mount -t tmpfs none fs || broken mount; mkdir fs/store; ln -s fs/store sA
printf '#!/bin/sh\nexec setpriv --bounding-set -dac_override "%s" "$@"\n' "$SB" >as; chmod +x as
farm $A; BIN=./as origin A
head -c 64M /dev/urandom >new.raw; { head -c 4M new.raw; head -c 12M /dev/urandom; } >old.raw
pub old; await 30 "$SB" rm old || broken rm; chown "${PACK_OWNER:-$UID}" sA/packs/*
mkfifo input; "$SB" publish - --force-raw --size 64MiB --name new --store sA <input >publish.log 2>&1 & P=$!
exec 3>input; head -c 63M new.raw >&3 & FEED=$!
open_packs() { find /proc/$P/fd -lname "*/packs/*.pack$1" | grep .; }
await 60 open_packs '' || broken "the publisher has opened no pack"
# The publisher pins the store for a moment after each search, so it is stopped at a time when it has no pin.
timeout 60 flock sA/packs sh -c "kill -STOP $P; while grep -h ^State: /proc/$P/task/*/status | grep -qv stopped; do sleep .1; done" 3>&- || broken stop
await 30 "$SB" gc --grace 0 || broken gc
held=$(open_packs ' (deleted)' | xargs -r stat -L -c %s | sort -n | tail -n 1)
kill -CONT $P; wait $FEED; tail -c 1M new.raw >&3; exec 3>&-
wait $P || wrong "the publish failed: $(cat publish.log)"
await 30 "$SB" export new out.raw && cmp -s new.raw out.raw || wrong "the image is not whole"
[ "${held:-0}" = 0 ] || wrong "gc has deleted a pack, and its $held bytes did not come back"
right "the room comes back at once"

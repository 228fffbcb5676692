#!/usr/bin/env bash
# X24: one `publish --store` stalls, because its input does, and is then suspended. `gc` must not wait for it, and must spare the pieces of a removed image that it has reused.
. "${LIB:?}/preamble.bash"
name_origins $A; origin A
head -c 64M /dev/urandom >new.raw; { head -c 4M new.raw; head -c 4M /dev/urandom; } >old.raw
pub old
"$SB" rm old >/dev/null || exit 2
mkfifo input; "$SB" publish - --force-raw --size 64MiB --name new --store sA <input >publish.log 2>&1 & PUBLISH=$!
exec 3>input; head -c 63M new.raw >&3 || exit 2
await 60 compgen -G 'sA/incoming/*.keep1'
# The publisher pins the store for a moment after each search, so it is stopped at a time when it has no pin.
timeout 60 flock sA/packs sh -c "kill -STOP $PUBLISH; while grep -h ^State: /proc/$PUBLISH/task/*/status | grep -qv stopped; do sleep .1; done" 3>&- ||
  wrong "a stalled publish pins the store"
timeout 60 "$SB" gc --grace 0 3>&-; code=$?
kill -CONT $PUBLISH
if [ $code = 124 ] || [ $code = 75 ]; then wrong "gc has freed nothing in 60 s beside a stalled publish"; fi
[ $code = 0 ] || exit 2
tail -c 1M new.raw >&3; exec 3>&-
wait $PUBLISH || wrong "$(cat publish.log)"
{ "$SB" export new out.raw && cmp new.raw out.raw; } || wrong "the image is not whole"

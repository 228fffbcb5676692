#!/usr/bin/env bash
# N2141, docs/publishing.md: `gc --keep-last` keeps the newest releases. A `publish --store` is killed while the store's origin is
# paused, and the farm has given its name to other bytes. It becomes rc1.conflict-DIGEST, for which gc removes the real rc1.
# CONTROL=1 leaves that publish out.
. "${LIB:?}/preamble.bash"
witnessed $A $B; origin A; origin B; pub rc0; head -c 1M /dev/urandom >other.raw
kill -STOP "${PID[A]}"; pub rc1 --to $B --min-origins 1
if [ "$CONTROL" != 1 ]; then
  "$SB" publish other.raw --format raw --name rc1 --store sA >publish.log 2>&1 & PID[P]=$!
  await 30 test -e sA/images/rc1.json || broken "the publish wrote no record"
  SIG=KILL stop P
fi
kill -CONT "${PID[A]}"
[ "$CONTROL" = 1 ] || await 30 sh -c 'ls sB/images/rc1.conflict-*' || broken "the image was not set aside"
await 30 "$SB" images --check && await 30 "$SB" gc --keep-last 1 && "$SB" images >images || broken gc
grep -q '^rc1 ' images || wrong "gc has removed the newest release, and kept: $(tail -n +2 images | cut -d' ' -f1)"
right "gc has kept rc1"

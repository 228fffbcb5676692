#!/usr/bin/env bash
# N1523: gc "spares an image that will get a tag when it is safe" (origin/doc.go), and after exit 75 the same command can be repeated (G3, R15).
# While `publish rc1 --warm --tag stable` waits for the hosts, another image is published and `gc --keep-last 1` runs. It removes rc1 for
# good. The publish exits 75, its repeat exits 1, and the tag never moves. Without --warm, gc spares such an image.
# Cause: cli/release.go, toOrigins, keeps the tags from the origins until the warming has ended, so catalog/retention.go, State.retire,
# sees a safe image that has no tag and awaits none.
. "${LIB:?}/preamble.bash"
. "$LIB/stages.bash"
POLL=.05 MEMORY=256MiB

farm $A $B; origin A; origin B; node 1
for n in rc0 rc1 nightly; do head -c 1M /dev/urandom >$n.raw; done; head -c 30M /dev/urandom >rc1.raw
pub rc0 --tag stable
SIG=KILL stop 1; AS="setpriv --regid 4242 --clear-groups" node 1
await 30 "$SB" warm rc0 --farm --wait || broken warm
# The host's link is slow, so the warming takes a while.
{ tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 16mbit quantum 65536 &&
  nft -f - <<<'table inet host { chain out { type filter hook output priority 0; meta skgid 4242 ct mark set 1; ct mark 1 meta priority set "1:1"; }; }'; } || broken "slow link"
sleep 3
start rc1 rc1.raw --format raw --warm --tag stable; await 20 safe rc1 || broken "publish rc1"
"$SB" publish nightly.raw --format raw --name nightly >nightly.log 2>&1 || broken "publish nightly"
kill -0 "${PID[rc1]}" || broken "the warming has ended too soon"
[ "$CONTROL" = 1 ] || "$SB" gc --keep-last 1 >gc.log 2>&1
tc qdisc del dev lo root; wait "${PID[rc1]}"; first=$?
[ "$CONTROL" = 1 ] && "$SB" gc --keep-last 1 >gc.log 2>&1
[ $first = 0 ] || { "$SB" publish rc1.raw --format raw --name rc1 --warm --tag stable >again.log 2>&1; second=$?; }
[ "$(at stable)" = rc1 ] && right "stable leads to rc1"
wrong "gc removed a release that was about to get its tag:
$(grep -i rc1 gc.log)
publish exited $first: $(tail -n 1 rc1.log)
its repeat exited ${second:-}: $(tail -n 1 again.log)"

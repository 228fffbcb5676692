#!/usr/bin/env bash
# N1860: Over a slow link, a standalone guest got each piece from all three origins, and its reads took three times as long as in 0.5.0.
# Cause: the fix of X146 asked any idle origin after 400 ms (internal/swarm/direct). CONTROL=1 has a fast link.
# Timed.
# Runs alone.
. "${LIB:?}/preamble.bash"
. "$LIB/far.bash" # for the reader, so that the origins' calls to each other take nothing of its link
A=10.0.0.1:7400 B=10.0.0.1:7401 C=10.0.0.1:7402
farm "$A" "$B" "$C"; origin A; origin B; origin C; SIZE=16M pub rc1
rate=600kbit; [ "$CONTROL" = 1 ] && rate=100mbit
tc qdisc add dev near root tbf rate $rate burst 16kb latency 100ms || broken tc
reads=(); for at in 1 9 3 12 5 14 7 10 2 15 6 11; do reads+=(-c "read ${at}M 4k"); done
# boot CACHE ORIGINS sets ms to the mean time of a read.
boot() {
  XDG_CACHE_HOME=$W/$1 "${THERE[@]}" "$SB" run rc1 --standalone --origins "$2" -- qemu-io -r -f raw '{uri}' "${reads[@]}" &>run.log || broken run
  ms=$(awk '/ops\/sec/ { sum += 1000 / $(NF - 1); n++ } END { print int(sum / n) }' run.log); }
boot one "$A"; one=$ms
boot three "$A,$B,$C"
told="a read took $ms ms with three origins, and $one with one"
[ "$ms" -lt $((one * 3 / 2 + 300)) ] || wrong "$told"
right "$told"

#!/usr/bin/env bash
# X60: an origin of a pair is replaced, in a farm with 20,000 removed names, and the log needs about 8 s to reach it. It must catch up.
. "${LIB:?}/preamble.bash"
SIZE=1M pub rc1 --store sA; mkdir -p sA/removed; (cd sA/removed && seq -f old-%g 20000 | xargs touch)
farm $A $B; origin A; origin B; await 30 "$SB" tag rc1 first || broken tag; stop B; rm -r sB
ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate $(($(stat -c %s sA/state.json)))bit burst 16kb latency 50ms || broken tc
origin B
await 90 "$SB" tag rc1 second && right "the new origin has taken the log"
wrong "$("$SB" tag rc1 second 2>&1)"

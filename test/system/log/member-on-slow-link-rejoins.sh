#!/usr/bin/env bash
# N1616: a farm with a witness has 20,000 names (a log of 3.8 MB), and one origin behind 10 Mb/s restarts after 8 s off.
# It filled its link with copies of the log and never rejoined, while gc, a plain publish and `images --check` exited 75.
# CONTROL=1 has a link of 40 Mb/s.
. "${LIB:?}/preamble.bash"
. "$LIB/far.bash"
A=10.0.0.1:7400 V=10.0.0.1:7402 B=10.0.0.2:7400; export SWARMBOOT_ORIGINS=$A,$B SWARMBOOT_PEERS=$A,$B,$V
distant() { "${THERE[@]}" "$SB" origin --listen $B --store sB 2>>B.log & PID[B]=$!; }
SIZE=1M pub rc1 --store sA --origins none; mkdir -p sA/removed; (cd sA/removed && seq -f old-%g 20000 | xargs touch) # the names of a few months
origin A; distant; "$SB" witness --listen $V --store sV 2>>V.log &
await 30 "$SB" tag rc1 latest && await 30 "$SB" images --check || broken founding
stop B; sleep 8; [ "$CONTROL" = 1 ] && rate=40mbit || rate=10mbit
tc qdisc add dev near root tbf rate $rate burst 64kb latency 50ms || broken tc
distant
await 60 "$SB" gc && right "the origin has rejoined"
wrong "after 60 s and $(tc -s qdisc show dev near | awk '/Sent/ { print int($2 / 1e6) }') MB: $("$SB" gc 2>&1)"

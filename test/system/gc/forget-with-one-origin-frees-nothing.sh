#!/usr/bin/env bash
# N703, promise 6: of three origins, A is cut off while rc1 is published with --min-origins 2. Then C is cut off too, a host keeps a disk on rc1 through B,
# and B dies. A is back first, and must not be able to forget B. Once C is back and B is forgotten, gc must not free the disk's removed image.
. "${LIB:?}/preamble.bash"
A=10.61.1.2:$PORT B=10.61.0.1:$PORT C=10.61.2.2:$PORT; ip addr add 10.61.0.1/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward
farm $A $B $C; slow=(--read-patience 3s --background-rate 64KiB)
behind_link() { # starts an origin behind a link of its own
  unshare -n sh -c "ip link set lo up; until ip link set eth0 up 2>/dev/null; do sleep .1; done; ip addr add 10.61.$2.2/24 dev eth0
    ip route add default via 10.61.$2.1; exec $SB origin --listen ${!1} --store s$1" 2>>$1.log & PID[$1]=$!; wait_for apart $!
  ip link add p$1 type veth peer name eth0 netns ${PID[$1]}; ip addr add 10.61.$2.1/24 dev p$1; ip link set p$1 up; await 10 listens ${!1} || broken $1; }
origin B; behind_link A 1; behind_link C 2
pub rc0; wait_for sb images --check; head -c 16M /dev/urandom >rc1.raw
# C must be cut off within 5 s of A, which would otherwise lose its vote.
ip link set pA down; pub rc1 --min-origins 2; wait_for test -e sC/images/rc1.json; ip link set pC down; node 1 "${slow[@]}"
"$SB" attach rc1 --stale-ok --vm job >/dev/null 2>&1 && uri=$("$SB" detach job --keep) || broken attach; stop 1 B; rm -r sB; sleep 6
ip link set pA up; sleep 2; exits 75 forget $B --origins $A
ip link set pC up; farm $A $C; await 60 "$SB" forget $B || wrong "A and C are a majority, and cannot forget B"
await 60 "$SB" images --check || broken check; await 10 "$SB" rm rc1 || broken rm
"$SB" gc || broken gc; node 1 "${slow[@]}"
same rc1.raw "$uri" 2>read.log && right "the kept disk is whole"
wrong "gc freed the image of a kept disk: $(cat read.log)"

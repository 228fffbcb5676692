#!/usr/bin/env bash
# A guest that fills the origin's link waits for the origins. farm says so, and does not call the origin ok.
# The image takes the link 13 s, and the host has no peer to blame.
. "${LIB:?}/preamble.bash"
. "$LIB/machines.bash"
. "$LIB/storms.bash"
ip addr add 10.9.0.2/24 dev switch || broken address
machine o 10.9.0.1/24; machine h 10.9.0.3/24
in_memory s-o h
farm 10.9.0.1:7400
origin_on o --listen 10.9.0.1:7400
pub rc1
on o tc qdisc add dev eth0 root tbf rate 2500kbit burst 32kb latency 400ms || broken tc
node_on h --background-rate 1KB/s
wait_for "$SB" run rc1 --data h -- qemu-img compare -q -f raw -F raw '{uri}' rc1.raw
blames rc1 5 origins
grep -q '^10.9.0.1:7400 .* slow: boots on most hosts wait' said || wrong "the origin passes: $(cat said)"
right "farm blames the origins"

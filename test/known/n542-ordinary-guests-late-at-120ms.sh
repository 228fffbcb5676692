#!/bin/bash
# Shows only sometimes.
# Promise 4. Eleven guests of one host each keep 16 cold reads of 256 KiB in flight. The origin is 120 ms away, the link has no limit, and memory and processors
# are to spare. Reads take 2.2 to 2.5 s. X30 warns only of 300 ms and more. With six guests they take 1.7 s.
# Likely cause (not traced): X30's. What a host keeps in flight is too little for so many guests at that distance.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the other ten idle.
DISKS=18 MEMORY=4GiB BUSY=10 DEPTH=16 SIZE=262144 STALLED=0 exec bash "$(dirname "$0")/n541-greedy-guests-take-all-fetches.sh" "$@"

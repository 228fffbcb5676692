#!/usr/bin/env bash
# N2619: help node (--rack defaults to the host's subnet) and deploy.md (leave the rack out if each has its own subnet): a host that sets
# --advertise to its own name must have its subnet as its rack. All such hosts once counted as one rack.
# CONTROL=1 advertises the same address as a number.
. "${LIB:?}/preamble.bash"
. "$LIB/machines.bash"
machine o 10.0.0.1/24; machine h1 10.0.0.11/24
printf '127.0.0.1 localhost\n10.0.0.11 host1\n' >names; mount --bind names /etc/hosts || broken names
echo 'origins = ["10.0.0.1:7400"]' >sb.toml; origin_on o; wait_for on o "$SB" images
node_on h1 --advertise "$([ "$CONTROL" = 1 ] && echo 10.0.0.11 || echo host1)"
rack=$("$SB" status --data h1 --json | jq -r '.rack // ""') || broken status
[ "$rack" = 10.0.0.0/24 ] && right "the rack is $rack"
wrong "the host is in 10.0.0.0/24, and its rack is \"$rack\""

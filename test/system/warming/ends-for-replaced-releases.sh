#!/usr/bin/env bash
# N1787: four releases in a row fail to warm on a host with a small cache. From then on the origin warms all four, again and again,
# so they push each other out of every cache, and an idle farm never stops fetching. 0.5.0 falls quiet.
# Cause: Catalog.Warming lists releases whose tags are promised to a newer one. CONTROL=1 gives the releases no tag.
. "${LIB:?}/preamble.bash"
tag=(--tag latest); [ "$CONTROL" = 1 ] && tag=()
farm $A; origin A; pub rc0 --tag latest; node 1 --cache-size 100MiB
for i in 1 2 3 4; do head -c 40M /dev/urandom >rc.raw
  "$SB" publish rc.raw --force-raw --name rc$i --warm "${tag[@]}" >publish.log 2>&1; grep -q 'warming failed' publish.log || broken "rc$i is warm"
done
tries() { grep -c 'failed to warm.*image=rc[12]' A.log; }
sleep 5; before=$(tries); sleep 30
[ "$(tries)" -le $((before + 1)) ] || wrong "the origin has warmed rc1 and rc2 $(($(tries) - before)) more times: $("$SB" status --data n1 | grep received)"
right "the origin leaves the replaced releases alone"

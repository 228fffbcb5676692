#!/bin/bash
# N1579: `tag --min-origins N` goes on "if this many origins take the image" (help tag), and its result reports `copies`, as publish's does.
# rc1 was published while B was down. B is back, and is still copying it. `tag rc1 latest --min-origins 2` exits 0 with "copies":2,
# while `images` says 1/2. When A then dies, no host can attach `latest`, which is what the flag was given to prevent.
# Cause: originapi/admin.go, Client.Tag, counts the origins that answer (Quorum.Copies). Only the one that takes the command looks
# whether it holds the image (origin/change.go, prepareTagging).
. "$(dirname "$0")/../lib/start-stages.bash"
node() { "$SB" node --listen 127.0.0.1:7010 --data n --memory 256MiB "$@" 2>>n.log & PID[n]=$!; await 10 "$SB" status --data n || broken node; }
end() { kill -9 "${PID[$1]}"; wait "${PID[$1]}"; } 2>/dev/null
slow() { tc qdisc replace dev lo root tbf rate "$1" burst 256kb latency 100ms || broken tc; }; fast() { tc qdisc del dev lo root; }

V=127.0.0.1:7009; PEERS=$A,$B,$V; "$SB" witness --listen $V --store sV --peers $PEERS 2>>V.log &
origin A; origin B; node
head -c 1M /dev/urandom >rc0.raw; head -c 60M /dev/urandom >rc1.raw
await 20 "$SB" publish rc0.raw --format raw --name rc0 --tag latest || broken "publish rc0"
sleep 6; end B
await 30 "$SB" publish rc1.raw --format raw --name rc1 --min-origins 1 || broken "publish rc1"
holders() { "$SB" images --json | jq '.[] | select(.name == "rc1") | .origins | length'; }; copied() { [ "$(holders)" = 2 ]; }
[ "$CONTROL" = 1 ] || slow 16mbit
origin B; await 20 "$SB" images || broken "B is not back"
[ "$CONTROL" = 1 ] && { await 30 copied || broken "B does not catch up"; }
result=$(timeout 70 "$SB" tag rc1 latest --min-origins 2 --json 2>tag.log) || right "refused: $(tail -n 1 tag.log)"
copied && right "both origins hold rc1"
images=$("$SB" images); end A; fast
wrong "tag --min-origins 2 exited 0 with $(jq -c '{copies, origins}' <<<"$result"), and B has $(du -smc sB/packs sB/incoming | tail -n 1 | cut -f1) of 60 MiB:
$images
After A's death, attach says: $("$SB" attach latest --vm v --data n 2>&1)"

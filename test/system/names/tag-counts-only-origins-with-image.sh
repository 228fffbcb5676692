#!/usr/bin/env bash
# N1579: `tag --min-origins N` goes on "if this many origins take the image" (help tag), and its result reports `copies`, as publish's does.
# rc1 was published while B was down. B is back, and is still copying it. `tag rc1 latest --min-origins 2` exits 0 with "copies":2,
# while `images` says 1/2. When A then dies, no host can attach `latest`, which is what the flag was given to prevent.
# Cause: originapi/admin.go, Client.Tag, counts the origins that answer (Quorum.Copies). Only the one that takes the command looks
# whether it holds the image (origin/change.go, prepareTagging).
. "${LIB:?}/preamble.bash"
POLL=.05 MEMORY=256MiB

witnessed $A $B; origin A; origin B; node 1
head -c 1M /dev/urandom >rc0.raw; head -c 60M /dev/urandom >rc1.raw
pub rc0 --tag latest
wait_for sb images --check; SIG=KILL stop B
pub rc1 --min-origins 1
holders() { "$SB" images --json | jq '.[] | select(.name == "rc1") | .origins | length'; }; copied() { [ "$(holders)" = 2 ]; }
[ "$CONTROL" = 1 ] || slow 16mbit
origin B; await 20 "$SB" images || broken "B is not back"
[ "$CONTROL" = 1 ] && { await 30 copied || broken "B does not catch up"; }
result=$(timeout 70 "$SB" tag rc1 latest --min-origins 2 --json 2>tag.log) || right "refused: $(tail -n 1 tag.log)"
copied && right "both origins hold rc1"
images=$("$SB" images); SIG=KILL stop A; fast
wrong "tag --min-origins 2 exited 0 with $(jq -c '{copies, origins}' <<<"$result"), and B has $(du -smc sB/packs sB/incoming | tail -n 1 | cut -f1) of 60 MiB:
$images
After A's death, attach says: $("$SB" attach latest --vm v --data n1 2>&1)"

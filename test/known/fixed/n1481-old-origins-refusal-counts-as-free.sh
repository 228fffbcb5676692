#!/bin/bash
# C1, and origins, Publishing into a store (only "if none answers" can a name be reused). Origin A is of 352526e, and answers. `publish --store` into B's empty
# store, with the key that an origin's machine has, gives A's name to other bytes, exits 0 and warns of nothing. Once B starts, the name is disputed.
# Cause: that release refuses the question to an origin's key, and the refusal counts as "not known".
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when right, 2 if the set-up failed. CONTROL=1 uses the farm key.
PORT=29800
# shellcheck source=test/known/farm.bash
. "$(dirname "$0")/../farm.bash"
third_release; farm "$A" "$B"; BIN=$OLD origin A; BIN=$OLD origin B; pub rc1; stop B; rm -r sB
key=k; [ "$CONTROL" = 1 ] || { key=origin.key; "$SB" keygen --role origin --from k --out $key >/dev/null 2>keygen.log || broken keygen; }
head -c 4M /dev/urandom >other.raw
"$SB" publish other.raw --format raw --name rc1 --store sB --key $key 2>publish.log >/dev/null || right "refused: $(cat publish.log)"
origin B; node 1; sleep 2
"$SB" attach rc1 --vm v --data n1 >/dev/null 2>attach.log && broken "the name works"
wrong "$(cat attach.log)"

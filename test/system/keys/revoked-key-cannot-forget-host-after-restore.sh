#!/usr/bin/env bash
# N2480: a farm is restored from a backup that is older than a revocation, while a host with a disk on a removed image is off.
# Before the loss was accepted, the revoked key could forget that host, and a later gc freed the image. CONTROL=1 leaves out the forget.
. "${LIB:?}/preamble.bash"
"$SB" keygen --from k --role publisher --label leaked --out ci.key >/dev/null || broken keygen
farm "$A"; origin A; node 1; pub rc1
await 20 "$SB" attach rc1 --vm v --data n1 && "$SB" detach v --keep --data n1 >/dev/null && await 20 "$SB" rm rc1 || broken "the disk"
stop 1
await 20 "$SB" backup --store sA --out backup && await 20 "$SB" revoke leaked --force || broken "backup or revoke"
stop A; rm -r sA; cp -a backup sA; origin A
settled() { "$SB" forget --force "127.0.0.1:$((PORT + 5))" --key ci.key >said 2>&1 || grep -q 'restored from the backup' said; }
[ "$CONTROL" = 1 ] || await 20 settled || broken "forget: $(cat said)"
await 20 "$SB" forget --lost-history && await 20 "$SB" revoke leaked --force && await 20 "$SB" gc --grace 0 || broken "the steps after a restore"
node 1 --read-patience 10s
resume() { "$SB" attach rc1 --vm v --resume --data n1 >uri 2>refusal; }
await 10 resume && same "$(cat uri)" rc1.raw || wrong "the disk has lost its image: $(cat said refusal)"
right "the host's disk is whole"

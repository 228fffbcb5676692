#!/usr/bin/env bash
# X200, L1: an empty "id" detached whichever disk was there. Without --, `run` took its command's --fresh for its own. A resume with
# --overlay-limit 0 kept the old limit, and QUIT during --wait gave a stack dump.
# X141, L16: --wait gave up on a node that was down for 15 s.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1; bad=
for vm in a b c; do exits 0 attach rc1 --vm $vm --overlay-limit 8MiB; done
curl -s --unix-socket n1/control.sock http://localhost/v1/detach -d '{"vm": "a", "id": ""}' | grep -q bad_request || bad+=" an-empty-id"
"$SB" run rc1 --vm b echo --fresh >said 2>&1; [ $? = 2 ] || bad+=" the-commands-flag"
"$SB" attach rc1 --vm c --resume --overlay-limit 0 >said 2>&1; [ $? = 1 ] || bad+=" no-limit"
stop 1
"$SB" run rc1 --wait 5m -- true 2>run.log & run=$!
env --default-signal=QUIT "$SB" attach rc1 --vm d --wait 5m 2>attach.log & attach=$!
await 30 grep -q 'waiting for the node' attach.log || broken attach
kill -QUIT $attach; wait $attach; [ $? = 75 ] || bad+=" quit"
sleep 17; node 1; wait $run || bad+=" the-long-wait"
[ -z "$bad" ] || wrong "these went wrong:$bad"
[ "$("$SB" vms --json | jq length)" = 3 ] || wrong "a disk has gone"
right "each was refused, or waited"

#!/usr/bin/env bash
# N2320, docs/api.md: `id` makes `detach` act only on the disk with that ID, and an empty ID is refused.
# No fault. A clean-up whose attach has failed sends the ID null, and deletes the disk that another job has written.
# CONTROL=1 sends an empty string.
. "${LIB:?}/preamble.bash"
call() { curl -s --unix-socket n1/control.sock "http://localhost/v1/$1" -d "$2"; }
farm "$A"; origin A; pub rc1; node 1
uri=$("$SB" attach rc1 --vm vm --data n1) || broken attach
qemu-io -f raw "$uri" -c 'write -P 7 0 4k' >/dev/null || broken write
id=$(call attach '{"vm": "vm", "image": "rc1"}' | jq .id)
[ "$id" = null ] || broken "the second attach gave the ID $id"
[ "$CONTROL" != 1 ] || id='""'
reply=$(call detach "{\"vm\": \"vm\", \"id\": $id}")
qemu-io -f raw "$uri" -c 'read -P 7 0 4k' >/dev/null || wrong "the clean-up deleted the other job's disk"
[ "$(jq -r .error.code <<<"$reply")" = bad_request ] || wrong "the reply was $reply"
right "the ID $id is refused"

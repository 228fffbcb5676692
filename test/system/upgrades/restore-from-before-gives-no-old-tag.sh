#!/usr/bin/env bash
# N1546: Promises G10, C2 and U4: if every copy of a change is lost, the farm refuses tags once a host that heard of it calls.
# A pair has a backup from 0.4.0, moves `latest` from rc1 to rc2, and is upgraded by the steps. An upgraded host boots latest as rc2.
# Before the next change, every member is restored from that backup. Nothing is refused, `farm` says ok, and that same host now gets
# rc1 for `latest`, as confirmed. Cause: State.plant (internal/origin/catalog/found.go) starts the History at 0 whatever the older
# catalogues held, so a receipt has only the farm's ID, and State.lacks (history.go) finds nothing missing.
. "${LIB:?}/preamble.bash"
SIZE=2M MEMORY=256MiB PROBE=vms
release bd3661c

BIN=$OLD; rm k; "$BIN" keygen --out k >/dev/null 2>&1 || broken keygen
farm $A $B
origin A; origin B; node 1; pub rc1 --tag latest
stop A; snapshot sA backup; origin A
pub rc2 --tag latest; await 15 "$BIN" images --check || broken "images --check"

BIN=$SB; stop A; origin A; stop 1; node 1; stop B; origin B
await 20 "$SB" images --check || broken "the upgrade"
[ "$CONTROL" != 1 ] || pub other # any change after the upgrade gives the host a receipt that counts
latest() { timeout 30 "$SB" run latest --confirmed --json --data n1 -- true 2>said | jq -r .disk.image; }
[ "$(latest)" = rc2 ] || broken "latest is not rc2 after the upgrade"
wait_for jq -e .body.receipt n1/host.json

stop A B; rm -r sA sB; cp -a backup sA; origin A; origin B
checked_in() { [ "$("$SB" status --json --data n1 | jq '.origins | if type == "array" then length else . end')" = 2 ]; }
await 20 checked_in || broken "the host has not checked in"
sleep 3 # the time that the farm has to notice
[ "$(latest)" != rc1 ] || wrong "the host that booted latest as rc2 now gets rc1, confirmed and with no warning: $(cat said)"
right "the old image was not given: $(head -c 200 said)"
